"""The arguments and results of the routes of records."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NotRequired, TypedDict

from logvec.encoding import Array, Json, copy_json, decode_vector

# Per ID: a version that was read, 0 for an absent record, or None for no condition.
Versions = Sequence[int | None] | None
RECORD_COLUMNS = ["versions", "documents", "metadatas"]


class Selector(TypedDict, total=False):
    """A record must match every field that is not None."""

    ids: Sequence[str] | None
    where: Mapping[str, Any] | None
    where_document: Mapping[str, Any] | None


class Columns(TypedDict):
    ids: Sequence[str]
    embeddings: NotRequired[Sequence[Any] | Array | None]
    documents: NotRequired[Sequence[str | None] | None]
    metadatas: NotRequired[Sequence[Mapping[str, Any] | None] | None]
    uris: NotRequired[Sequence[str | None] | None]


@dataclass(frozen=True)
class Record:
    id: str
    version: int
    document: str | None
    metadata: Json
    uri: str | None = None
    # It is None without include_embeddings.
    embedding: list[float] | None = None


@dataclass(frozen=True, kw_only=True)
class Neighbor(Record):
    distance: float
    collection_id: str


@dataclass(frozen=True)
class ScoredRecord:
    id: str
    # Lower is better. It is None if the rank is not finite.
    score: float | None
    document: str | None
    metadata: Json
    embedding: list[float] | None


@dataclass(frozen=True)
class ChangePage:
    records: list[Record]
    deleted_ids: list[str]
    next_cursor: str
    has_more: bool
    # The records whose logvec:expires_at is ordinary metadata, and expires nothing.
    literal_expiry_ids: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Page:
    records: list[Record]
    # It is None on the last page.
    next_cursor: str | None


def select_columns(include_embeddings: bool, *other_columns: str) -> Json:
    """Return the fields of a get or a query that select its columns."""
    include = [*RECORD_COLUMNS, "uris", *other_columns]
    if include_embeddings:
        return {"include": [*include, "embeddings"], "embedding_encoding": "base64"}
    return {"include": include}


def iterate_rows(result: Json) -> Iterator[tuple[Any, ...]]:
    """Yield the fields of each Record."""
    absent = [None] * len(result["ids"])
    columns = (
        result.get(name) or absent for name in [*RECORD_COLUMNS, "uris", "embeddings"]
    )
    for record_id, version, document, metadata, uri, embedding in zip(
        result["ids"], *columns, strict=True
    ):
        yield (
            record_id,
            version,
            document,
            metadata or {},
            uri,
            decode_vector(embedding),
        )


def parse_records(result: Json) -> list[Record]:
    return [Record(*row) for row in iterate_rows(result)]


def parse_neighbors(result: Json, collection_id: str = "") -> list[list[Neighbor]]:
    """Return a list per query vector. collection_id replaces the column that only a query of several collections has."""
    neighbor_lists = []
    for index in range(len(result["ids"])):
        columns = {
            name: column[index]
            for name, column in result.items()
            if column and name != "include"
        }
        owner_ids = columns.get("collection_ids", [collection_id] * len(columns["ids"]))
        rows = zip(iterate_rows(columns), columns["distances"], owner_ids, strict=True)
        neighbor_lists.append(
            [
                Neighbor(*row, distance=distance, collection_id=owner_id)
                for row, distance, owner_id in rows
            ]
        )
    return neighbor_lists


def parse_scored_records(result: Json) -> list[ScoredRecord]:
    absent = [None] * len(result["ids"][0])
    columns = (
        result[name][0] or absent
        for name in ("scores", "documents", "metadatas", "embeddings")
    )
    return [
        ScoredRecord(record_id, score, document, metadata or {}, embedding)
        for record_id, score, document, metadata, embedding in zip(
            result["ids"][0], *columns, strict=True
        )
    ]


def refuse_empty_text(selector: Mapping[str, Any]) -> None:
    """Refuse a write's filter for an empty text, which every document contains."""
    filters = [selector.get("where"), {"#document": selector.get("where_document")}]
    pending = [(clause, False) for clause in copy_json(filters)]
    while pending:
        match pending.pop():
            case {"$contains": ""}, True:
                raise ValueError("expected a non-empty text in $contains of #document")
            case dict(clauses), is_document:
                pending.extend(
                    (operand, is_document or key == "#document")
                    for key, operand in clauses.items()
                )
            case list(operands), is_document:
                pending.extend((operand, is_document) for operand in operands)
