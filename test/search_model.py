"""A reference model that evaluates the JSON form of a search by exhaustive scan."""

import functools
import operator
import re
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import numpy.typing as npt
from chromadb import (
    SparseVector,
)

Json = dict[str, Any]
Scores = npt.NDArray[np.float64]

EXACT_SEARCH_ROW_LIMIT = 4096
SPECIAL_KEYS = ["#document", "#embedding", "#metadata", "#score"]
COLUMNS = ["documents", "embeddings", "metadatas"]


@dataclass(frozen=True)
class Record:
    embedding: list[float]
    document: str | None
    metadata: Json


def build_sort_key(value: Any) -> tuple[Any, ...]:
    """Return the key by which group_by compares value. Equal keys also mean equality in a filter."""
    if value is None or isinstance(value, SparseVector):
        return (0,)
    if isinstance(value, bool):
        return (1, value)
    if isinstance(value, list):
        return (4, *map(build_sort_key, value))
    return (3, value.encode()) if isinstance(value, str) else (2, value)


def match_filter(where: Json | None, record_id: str, record: Record) -> bool:
    if not where:
        return True
    [(key, condition)] = where.items()
    if key in ("$and", "$or"):
        matches = [match_filter(child, record_id, record) for child in condition]
        return all(matches) if key == "$and" else any(matches)
    [(name, operand)] = (
        condition.items() if isinstance(condition, dict) else [("$eq", condition)]
    )
    complement = {
        "$ne": "$eq",
        "$nin": "$in",
        "$not_contains": "$contains",
        "$not_regex": "$regex",
    }
    if name in complement:
        return not match_filter({key: {complement[name]: operand}}, record_id, record)
    if key == "#document":
        pattern = operand if name == "$regex" else re.escape(operand)
        return (
            record.document is not None
            and re.search(pattern, record.document) is not None
        )
    value: Any = record_id if key == "#id" else record.metadata.get(key)
    if name == "$contains":
        return isinstance(value, list) and build_sort_key(operand) in map(
            build_sort_key, value
        )
    if name in ("$eq", "$in"):
        return build_sort_key(value) in map(
            build_sort_key, operand if name == "$in" else [operand]
        )
    compare = {
        "$gt": operator.gt,
        "$gte": operator.ge,
        "$lt": operator.lt,
        "$lte": operator.le,
    }[name]
    return type(value) in (int, float) and bool(compare(value, operand))


@dataclass
class ReferenceModel:
    space: str = "l2"
    bm25_keys: tuple[str, ...] = ()
    records: dict[str, Record] = field(default_factory=dict)  # In insertion order.
    written_ids: list[str] = field(
        default_factory=list
    )  # One entry per effective write.

    def copy_state(self) -> "ReferenceModel":
        return replace(
            self, records=dict(self.records), written_ids=list(self.written_ids)
        )

    def apply_write(self, operation: str, ids: list[str], **columns: Any) -> None:
        for index, record_id in enumerate(ids):
            previous = self.records.get(record_id)
            if operation in (("add",) if previous else ("update", "delete")):
                continue
            self.written_ids.append(record_id)
            if operation == "delete":
                del self.records[record_id]
                continue
            document, embedding, metadata = (
                columns[name][index] if name in columns else None for name in COLUMNS
            )
            previous = previous or Record([], None, {})
            merged = {**previous.metadata, **(metadata or {})}
            self.records[record_id] = Record(
                embedding or previous.embedding,
                previous.document if document is None else document,
                {key: value for key, value in merged.items() if value is not None},
            )

    def find_ids(self, where: Json | None) -> list[str]:
        return [
            record_id
            for record_id, record in self.records.items()
            if match_filter(where, record_id, record)
        ]

    def compute_dense_scores(self, query: list[float], ids: list[str]) -> Any:
        vector = np.array(query)
        matrix = np.array(
            [self.records[record_id].embedding for record_id in ids]
        ).reshape(-1, len(query))
        if self.space == "l2":
            return ((matrix - vector) ** 2).sum(axis=1)
        norms = (
            np.linalg.norm(matrix, axis=1) * np.linalg.norm(vector)
            if self.space == "cosine"
            else 1
        )
        return 1 - (matrix * vector).sum(axis=1) / norms

    def compute_sparse_scores(self, query: Json, key: str, ids: list[str]) -> Any:
        """Return 1 - dot product per id, and NaN for a record that shares no index with query."""
        vectors = {
            record_id: dict(zip(vector.indices, vector.values))
            for record_id, record in self.records.items()
            if isinstance(vector := record.metadata.get(key), SparseVector)
        }
        weights = np.array(query["values"], dtype=float)
        if key in self.bm25_keys:
            counts = np.array(
                [
                    sum(index in vector for vector in vectors.values())
                    for index in query["indices"]
                ]
            )
            weights *= np.log1p((len(self.records) - counts + 0.5) / (counts + 0.5))
        matrix = np.array(
            [
                [
                    vectors.get(record_id, {}).get(index, np.nan)
                    for index in query["indices"]
                ]
                for record_id in ids
            ]
        ).reshape(len(ids), len(weights))
        return np.where(
            np.isnan(matrix).all(axis=1),
            np.nan,
            1 - np.nansum(matrix * weights, axis=1),
        )

    def evaluate_rank(
        self, rank: Json, ids: list[str], leaves: list[tuple[set[int], bool]]
    ) -> Scores:
        """Return one score per id, and append (result rows, has default) to leaves for each $knn."""
        [(name, operand)] = rank.items()
        if name == "$val":
            return np.full(len(ids), operand, dtype=np.float64)
        if name == "$knn":
            if isinstance(operand["query"], dict):
                distances = self.compute_sparse_scores(
                    operand["query"], operand["key"], ids
                ).astype(np.float32)
            else:
                assert len(self.written_ids) < EXACT_SEARCH_ROW_LIMIT, (
                    "too many writes for an exact dense search"
                )
                distances = self.compute_dense_scores(operand["query"], ids).astype(
                    np.float32
                )
            rows = np.argsort(distances, kind="stable")[: operand.get("limit", 16)]
            rows = rows[~np.isnan(distances[rows])]
            leaves.append((set(rows.tolist()), operand.get("default") is not None))
            scores = np.full(len(ids), operand.get("default") or 0, dtype=np.float64)
            scores[rows] = (
                np.arange(len(rows)) if operand.get("return_rank") else distances[rows]
            )
            return scores
        functions: dict[str, Callable[..., Scores]] = {
            "$abs": np.abs,
            "$exp": np.exp,
            "$log": np.log,
            "$sub": np.subtract,
            "$div": np.divide,
            "$sum": np.add,
            "$mul": np.multiply,
            "$max": np.fmax,
            "$min": np.fmin,
        }
        with np.errstate(all="ignore"):
            if name in ("$abs", "$exp", "$log"):
                return functions[name](self.evaluate_rank(operand, ids, leaves))
            children = (
                [operand["left"], operand["right"]]
                if name in ("$sub", "$div")
                else operand
            )
            return functools.reduce(
                functions[name],
                [self.evaluate_rank(child, ids, leaves) for child in children],
            )

    def rank_records(self, rank: Json, ids: list[str]) -> dict[str, float]:
        """Return the score of each candidate among ids, in result order."""
        leaves: list[tuple[set[int], bool]] = []
        scores = self.evaluate_rank(rank, ids, leaves)
        candidates = {row for rows, _ in leaves for row in rows}
        candidates = candidates.intersection(
            *(rows for rows, has_default in leaves if not has_default)
        )
        return {
            ids[row]: float(scores[row])
            for row in np.argsort(scores, kind="stable")
            if row in candidates
        }

    def group_records(
        self, group_by: Json, scores: dict[str, float]
    ) -> dict[str, float]:
        def build_keys(keys: list[str], record_id: str) -> tuple[Any, ...]:
            values = {**self.records[record_id].metadata, "#score": scores[record_id]}
            return tuple(build_sort_key(values.get(key)) for key in keys)

        [(name, aggregate)] = group_by["aggregate"].items()
        groups: dict[tuple[Any, ...], list[str]] = {}
        # The sort is stable in both directions, so equal keys stay in result order.
        for record_id in sorted(
            scores,
            key=functools.partial(build_keys, aggregate["keys"]),
            reverse=name == "$max_k",
        ):
            groups.setdefault(build_keys(group_by["keys"], record_id), []).append(
                record_id
            )
        retained_ids = {
            record_id
            for group in groups.values()
            for record_id in group[: aggregate["k"]]
        }
        return {
            record_id: score
            for record_id, score in scores.items()
            if record_id in retained_ids
        }

    def run_search(self, search: Json) -> Json:
        """Return the expected element of each response column for search."""
        ids = self.find_ids(search.get("filter"))
        scores = self.rank_records(search["rank"], ids) if search.get("rank") else None
        if scores is not None:
            ids = list(
                self.group_records(search["group_by"], scores)
                if search.get("group_by")
                else scores
            )
        page = search.get("limit") or {}
        ids = ids[page.get("offset", 0) :][: page.get("limit")]
        keys = set((search.get("select") or {}).get("keys", []))
        metadata_keys = sorted(keys.difference(SPECIAL_KEYS))
        records = [self.records[record_id] for record_id in ids]
        metadatas = [
            {
                key: value
                for key, value in record.metadata.items()
                if "#metadata" in keys or key in keys
            }
            or None
            for record in records
        ]
        values = [
            scores[record_id] if scores else index
            for index, record_id in enumerate(ids)
        ]
        return {
            "ids": ids,
            "documents": [record.document for record in records]
            if "#document" in keys
            else None,
            "embeddings": [record.embedding for record in records]
            if "#embedding" in keys
            else None,
            "metadatas": metadatas if metadata_keys or "#metadata" in keys else None,
            "scores": [value if np.isfinite(value) else None for value in values]
            if "#score" in keys
            else None,
            "select": [key for key in SPECIAL_KEYS if key in keys] + metadata_keys,
        }
