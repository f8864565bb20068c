#!/usr/bin/env python3
# /// script
# requires-python = ">=3.11"
# dependencies = ["faiss-cpu", "numpy"]
# ///
"""Prints Markdown rows that compare logvec's vector index with faiss, for a top 10.

Run it in the repository's root, pinned to the cores to compare on. DATA is `uniform`, `planted`, or the output
directory of tools/embeddings, whose foreign queries it uses. faiss gets the cheapest parameters that reach
RECALL_TARGET on the measured queries, or else those with the highest recall. logvec has no parameter.
"""

import argparse
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import faiss
import numpy as np
from numpy.typing import NDArray

DIMENSION, QUERY_COUNT, RESULT_COUNT = 384, 200, 10
RECALL_TARGET = 0.95
MAX_QUERY_MILLISECONDS = 10
FACTORY_STRINGS = {
    "IVF-PQ96x4": "IVF{},PQ96x4fsr",
    "IVF-RaBitQ": "RR384,IVF{},RaBitQfs",
    "HNSW32": "HNSW32",
}
Vectors = NDArray[np.float32]


@dataclass
class SearchCost:
    cpu_milliseconds: float
    recall: float


def normalize_rows(vectors: Vectors) -> Vectors:
    normalized: Vectors = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
    return normalized


def load_data(name: str, row_count: int) -> tuple[Vectors, Vectors]:
    """Returns the rows and the queries, as unit vectors."""
    generator = np.random.default_rng(1)

    def draw_vectors(count: int) -> Vectors:
        return normalize_rows(generator.standard_normal((count, DIMENSION), np.float32))

    def read_vectors(file_name: str, count: int) -> Vectors:
        values = np.fromfile(Path(name) / file_name, np.float32, count * DIMENSION)
        return normalize_rows(values.reshape(count, DIMENSION))

    if name not in ("uniform", "planted"):
        return read_vectors("rows.f32", row_count), read_vectors(
            "queries_foreign.f32", QUERY_COUNT
        )
    rows, queries = draw_vectors(row_count), draw_vectors(QUERY_COUNT)
    if name == "uniform":
        return rows, queries
    # A query's nearest rows are in unrelated topics, and the rows of one other topic follow them.
    topics = draw_vectors(100)
    planted_rows = generator.choice(
        row_count, RESULT_COUNT * QUERY_COUNT, replace=False
    )
    rows[planted_rows] = normalize_rows(
        rows[planted_rows] + np.repeat(queries, RESULT_COUNT, axis=0)
    )
    rows = (
        topics[generator.integers(len(topics), size=row_count)] + np.float32(0.7) * rows
    )
    queries += (
        np.float32(0.25) * topics[generator.integers(len(topics), size=QUERY_COUNT)]
    )
    return normalize_rows(rows), normalize_rows(queries)


def tune_search(index: Any, exact_index: Any, queries: Vectors) -> SearchCost:
    """Varies nprobe or efSearch, and for IVF the number of rows that exact_index reranks."""
    expected_rows = exact_index.search(queries, RESULT_COUNT)[1]
    is_graph = hasattr(index, "hnsw")
    searched_index = index if is_graph else faiss.IndexRefine(index, exact_index)
    max_width = 8192 if is_graph else faiss.extract_index_ivf(index).nlist
    costs = []
    for rerank_factor in [1] if is_graph else [300, 100, 30, 10, 3]:
        for width in sorted(
            {min(round(2 ** (step / 2)), max_width) for step in range(4, 27)}
        ):
            if is_graph:
                index.hnsw.efSearch = width
            else:
                faiss.extract_index_ivf(index).nprobe = width
                searched_index.k_factor = rerank_factor
            start_time = time.thread_time()
            results = [
                searched_index.search(query[None], RESULT_COUNT)[1][0]
                for query in queries
            ]
            cpu_milliseconds = (time.thread_time() - start_time) * 1e3 / len(queries)
            found_count = sum(
                len(set(found) & set(expected))
                for found, expected in zip(results, expected_rows, strict=True)
            )
            costs.append(SearchCost(cpu_milliseconds, found_count / expected_rows.size))
            if (
                costs[-1].recall >= RECALL_TARGET
                or cpu_milliseconds > MAX_QUERY_MILLISECONDS
            ):
                break
        if costs[-1].recall < RECALL_TARGET:
            break
    return min(
        costs,
        key=lambda cost: (-min(cost.recall, RECALL_TARGET), cost.cpu_milliseconds),
    )


def measure_faiss(factory_string: str, rows: Vectors, queries: Vectors) -> str:
    exact_index = faiss.IndexFlatL2(DIMENSION)
    exact_index.add(rows)
    list_count = round(len(rows) ** 0.5)
    start_time = time.thread_time()
    index = faiss.index_factory(DIMENSION, factory_string.format(list_count))
    index.train(rows[:: max(1, len(rows) // (40 * list_count))])
    index.add(rows)
    build_microseconds = (time.thread_time() - start_time) * 1e6 / len(rows)
    bytes_per_row = faiss.serialize_index(index).size / len(rows)
    cost = tune_search(index, exact_index, queries)
    return format_cells(cost, bytes_per_row, build_microseconds)


def measure_logvec(rows: Vectors, queries: Vectors) -> str:
    with tempfile.NamedTemporaryFile() as file:
        np.concatenate([rows, queries]).tofile(file.name)
        command = [
            "go",
            "test",
            "./internal/engine/index",
            "-run",
            "^$",
            "-bench",
            "FileSummary",
            "-benchtime",
            "1x",
            "-cpu",
            "1",
        ]
        output = subprocess.check_output(
            [*command, f"-index.rows={len(rows)}", f"-index.vectors={file.name}"],
            text=True,
        )
    metrics = {
        unit: float(value) for value, unit in re.findall(r"([\d.]+) (\S+)", output)
    }
    return format_cells(
        SearchCost(metrics["cpu-ms/query"], metrics["recall"]),
        metrics["bytes/row"],
        metrics["build-us/row"],
    )


def format_cells(
    cost: SearchCost, bytes_per_row: float, build_microseconds: float
) -> str:
    return f"{cost.cpu_milliseconds:.2f} | {cost.recall:.3f} | {bytes_per_row:.0f} | {build_microseconds:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    parser.add_argument("data", nargs="+", metavar="DATA")
    arguments = parser.parse_args()
    faiss.omp_set_num_threads(1)
    print(
        "| Data | Index | CPU ms per query | Recall | Bytes per row in memory | Build, µs per row |\n|---|---|---|---|---|---|"
    )
    for name in arguments.data:
        rows, queries = load_data(name, arguments.row_count)
        print(f"| {name} | logvec | {measure_logvec(rows, queries)} |", flush=True)
        for label, factory_string in FACTORY_STRINGS.items():
            print(
                f"| | {label} | {measure_faiss(factory_string, rows, queries)} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
