"""Time text search, hybrid search, ordered pages and counts on real text, one request at a time.

The passages file has one passage per line, as tools/embeddings writes it. LOGVEC_ADMIN_KEY is the key.
The collection search-ROW_COUNT is loaded unless it exists. Every fourth request follows an overwrite of 4 records.
"""

import argparse
import base64
import http.client
import json
import os
import random
import re
import subprocess
import time
import zlib
from collections.abc import Callable
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import numpy as np

Json = dict[str, Any]

COLLECTIONS_PATH = (
    "/api/v2/tenants/default_tenant/databases/default_database/collections"
)
BATCH_SIZE = 2000
MIN_DOCUMENT_LENGTH = 250
ROWS_PER_USER = 500
START_TIME = 1_800_000_000

passages: list[str] = []


class Connection:
    def __init__(self, url: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)

    def send_request(self, path: str, body: Json | None) -> tuple[float, Any]:
        """Return the milliseconds and the response. An add is repeated after 429."""
        encoded = None if body is None else json.dumps(body).encode()
        headers = {"x-chroma-token": os.environ["LOGVEC_ADMIN_KEY"]}
        start_time = time.perf_counter()
        while True:
            method = "GET" if body is None else "POST"
            self.connection.request(method, COLLECTIONS_PATH + path, encoded, headers)
            response = self.connection.getresponse()
            content = response.read()
            if response.status < 300:
                return 1000 * (time.perf_counter() - start_time), json.loads(content)
            if response.status != 429 or not path.endswith("/add"):
                raise RuntimeError(f"{path}: status={response.status}: {content!r}")
            time.sleep(0.1)


def build_document() -> str:
    document = random.choice(passages)
    while len(document) < MIN_DOCUMENT_LENGTH:
        document += " " + random.choice(passages)
    return document


def build_sparse_vector(words: list[str]) -> Json:
    indices = sorted({zlib.crc32(word.encode()) for word in words})
    return {"indices": indices, "values": [random.randint(8, 24) / 16] * len(indices)}


def build_records(rows: list[int], dimension: int) -> Json:
    documents = [f"{build_document()} INV-{row:08d}" for row in rows]
    vectors = np.random.default_rng().standard_normal((len(rows), dimension), "f")
    return {
        "ids": [f"id-{row}" for row in rows],
        "documents": documents,
        "embeddings": [base64.b64encode(vector).decode() for vector in vectors],
        "metadatas": [
            {
                "user": f"user-{row // ROWS_PER_USER}",
                "level": row % 5,
                "time": START_TIME + row,
                "date": time.strftime("%FT%T", time.gmtime(START_TIME + row)),
                "terms": build_sparse_vector(document.split(maxsplit=8)[:8]),
            }
            for row, document in zip(rows, documents)
        ],
    }


def load_batch(options: argparse.Namespace, path: str, start: int) -> None:
    random.seed(start)
    # The stride spreads each user's records over the collection.
    batch_count = -(-options.row_count // BATCH_SIZE)
    rows = list(range(start, options.row_count, batch_count))
    body = build_records(rows, options.dimension)
    Connection(options.url).send_request(f"{path}/add", body)


def load_collection(options: argparse.Namespace, connection: Connection) -> str:
    index = {"sparse_vector": {"sparse_vector_index": {"config": {"bm25": True}}}}
    body = {
        "name": f"search-{options.row_count}",
        "get_or_create": True,
        "schema": {"keys": {"terms": index}},
    }
    described = connection.send_request("", body)[1]
    path, start_time = f"/{described['id']}", time.monotonic()
    if described["dimension"] is None:
        with get_context("fork").Pool(options.loaders) as pool:
            starts = range(-(-options.row_count // BATCH_SIZE))
            pool.map(partial(load_batch, options, path), starts, chunksize=1)
        connection.connection.close()  # The server closes an idle connection.
        status_path = f"{path}/indexing_status"
        while connection.send_request(status_path, None)[1]["num_unindexed_ops"]:
            time.sleep(0.2)
        print(f"loaded and indexed in {time.monotonic() - start_time:.0f} s")
    return path


def sample_words(word_count: int) -> list[str]:
    return build_document().split()[:word_count]


def build_cases(options: argparse.Namespace) -> dict[str, Callable[[], Json]]:
    """Return the function that builds a body, by "route: description"."""

    def select_user() -> Json:
        return {"user": f"user-{random.randrange(options.row_count) // ROWS_PER_USER}"}

    def build_bm25(word_count: int, **fields: Any) -> Json:
        return {"$bm25": {"query": " ".join(sample_words(word_count)), **fields}}

    def build_knn(**fields: Any) -> Json:
        query = [random.gauss() for _ in range(options.dimension)]
        return {"$knn": {"query": query, **fields}}

    def build_fusion() -> Json:
        fields: Json = {"return_rank": True, "default": 1000, "limit": 50}
        nodes = [build_knn(**fields), build_bm25(6, **fields)]
        divisors = [{"$sum": [{"$val": 60}, node]} for node in nodes]
        return {
            "$sum": [
                {"$div": {"left": {"$val": -1}, "right": divisor}}
                for divisor in divisors
            ]
        }

    def build_search(rank: Json, where: Json | None = None) -> Json:
        select = {"keys": ["#document", "#metadata", "#score"]}
        search = {"rank": rank, "filter": where, "limit": {"limit": 10}}
        return {"searches": [search | {"select": select}]}

    def build_page(key: str, where: Json | None = None) -> Json:
        order = [{"key": key, "direction": "desc"}]
        return {"where": where, "order_by": order, "limit": 20, "cursor": ""}

    return {
        "search: BM25, 3 words": lambda: build_search(build_bm25(3)),
        "search: BM25, 12 words": lambda: build_search(build_bm25(12)),
        "search: BM25, one user": lambda: build_search(build_bm25(6), select_user()),
        "search: sparse": lambda: build_search(
            build_knn(key="terms", query=build_sparse_vector(sample_words(6)))
        ),
        "search: dense": lambda: build_search(build_knn(limit=50)),
        "search: hybrid": lambda: build_search(build_fusion()),
        "search: hybrid, one user": lambda: build_search(build_fusion(), select_user()),
        "get: by number": lambda: build_page("time"),
        "get: by number, one user": lambda: build_page("time", select_user()),
        "get: by insertion": lambda: build_page("#inserted"),
        "get: by last write": lambda: build_page("#written"),
        "get: by string": lambda: build_page("date"),
        "get: by string, one user": lambda: build_page("date", select_user()),
        "get: $contains": lambda: {
            "where_document": {
                "$contains": f"INV-{random.randrange(options.row_count):08d}"
            }
        },
        "count: a fifth": lambda: {"where": {"level": random.randrange(5)}},
        "count: string range": lambda: {"where": {"date": {"$lt": "2027-01-15T08:05"}}},
    }


def print_times(name: str, times: list[float]) -> None:
    median, tail = np.percentile(times[1:], [50, 99], method="higher")
    print(f"{name} | {times[0]:.1f} | {median:.2f} | {tail:.2f} | {len(times) - 1}")


def time_logvec(options: argparse.Namespace) -> None:
    connection = Connection(options.url)
    path = load_collection(options, connection)
    for _ in range(options.warmup_seconds):
        connection.send_request(f"{path}/count", None)
        time.sleep(1)
    for name, build_body in build_cases(options).items():
        if not re.search(options.cases, name):
            continue
        route, times = name.partition(":")[0], list[float]()
        while len(times) <= options.requests and sum(times[3:]) < options.case_ms:
            if len(times) % 4 == 0:
                rows = random.sample(range(options.row_count), 4)
                records = build_records(rows, options.dimension)
                connection.send_request(f"{path}/upsert", records)
            times.append(connection.send_request(f"{path}/{route}", build_body())[0])
        print_times(name, times)


def time_postgres(options: argparse.Namespace) -> None:
    """Rank the documents that have any of the words with ts_rank and a GIN index, in a temporary table."""
    lines = [
        (
            "create temporary table documents (body text, words tsvector "
            "generated always as (to_tsvector('simple', body)) stored);"
        ),
        "copy documents (body) from stdin;",
        *(build_document().replace("\\", " ") for _ in range(options.row_count)),
        "\\.",
        "create index on documents using gin (words);",
        "analyze documents;",
        "\\timing on",
    ]
    for _ in range(options.requests + 1):
        words = re.findall(r"\w+", " ".join(sample_words(3)))
        query = f"to_tsquery('simple', '{' | '.join(words)}')"
        lines.append(
            f"select body from documents where words @@ {query} "
            f"order by ts_rank(words, {query}) desc limit 10;"
        )
    command = ["psql", options.url, "--set=ON_ERROR_STOP=1", f"--output={os.devnull}"]
    output = subprocess.check_output(command, input="\n".join(lines), text=True)
    times = re.findall(r"^Time: ([\d.]+) ms", output, re.MULTILINE)
    print_times("PostgreSQL: 3 words", list(map(float, times)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="http://HOST:PORT, or a postgresql:// URL")
    parser.add_argument("passages_path", type=Path)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--dimension", type=int, default=384)
    parser.add_argument("--loaders", type=int, default=4, help="loading processes")
    parser.add_argument("--cases", default="", help="regular expression of case names")
    parser.add_argument("--requests", type=int, default=300, help="per case")
    parser.add_argument("--case-ms", type=int, default=3000, help="ends a case early")
    parser.add_argument("--warmup-seconds", type=int, default=0)
    options = parser.parse_args()
    passages.extend(options.passages_path.read_text().splitlines())
    print("case | first ms | p50 ms | p99 ms | requests")
    (time_postgres if options.url.startswith("postgres") else time_logvec)(options)


if __name__ == "__main__":
    main()
