"""Time text search, hybrid search, ordered pages, counts and the other routes of a collection, one request at a time.

The passages file has one passage per line, as tools/embeddings writes it. LOGVEC_ADMIN_KEY is the key.
The collection search-ROW_COUNT is loaded unless it exists. Every fourth search, page or count follows an overwrite of 4 records.
"""

import argparse
import http.client
import json
import os
import random
import re
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import chromadb
import logvec
import numpy as np
from chromadb.config import Settings
from chromadb.execution.expression.operator import Rank
from search_cases import DEEP_CURSOR_CASE, build_cases
from search_data import Json, build_records, passages
from search_postgres import iterate_postgres_cases
from search_routes import iterate_route_cases

DATABASE_PATH = "/api/v2/tenants/default_tenant/databases/default_database"
BATCH_SIZE = 2000
MAX_CURSOR_DEPTH = 1_000_000
CLIENT_CASES = [
    "search: BM25, 3 words",
    "search: hybrid",
    "get: by number",
    "count: a fifth",
]


def get_headers() -> dict[str, str]:
    return {"x-chroma-token": os.environ["LOGVEC_ADMIN_KEY"]}


class Connection:
    def __init__(self, url: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)

    def send_request(
        self, path: str, body: Json | None, method: str | None = None
    ) -> tuple[float, Any]:
        """Return the milliseconds and the response. They include the repetitions after 429 and 503, which are printed."""
        encoded = None if body is None else json.dumps(body).encode()
        method = method or ("GET" if body is None else "POST")
        start_time = time.perf_counter()
        while True:
            self.connection.request(
                method, DATABASE_PATH + path, encoded, get_headers()
            )
            response = self.connection.getresponse()
            content = response.read()
            if response.status < 300:
                return 1000 * (time.perf_counter() - start_time), json.loads(content)
            if (
                response.status not in (429, 503)
                or time.perf_counter() > start_time + 60
            ):
                raise RuntimeError(f"{path}: status={response.status}: {content!r}")
            if not path.endswith("/add"):
                print(f"status={response.status}: {content[:100]!r}")
            time.sleep(0.1)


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
    described = connection.send_request("/collections", body)[1]
    path, start_time = f"/collections/{described['id']}", time.monotonic()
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


def run_warmup(seconds: int, time_request: Callable[[], float]) -> None:
    """Send searches while the caches fill and the text index is built. Print the slowest of each 5 s."""
    start_time, max_times = time.monotonic(), dict[int, float]()
    while (elapsed := time.monotonic() - start_time) < seconds:
        interval = 5 * int(elapsed / 5)
        max_times[interval] = max(max_times.get(interval, 0), time_request())
        time.sleep(0.1)
    if max_times:
        print(
            "warmup, second=ms:",
            *(f"{key}={value:.0f}" for key, value in max_times.items()),
        )


@dataclass
class EncodedRank(Rank):
    encoded: Json

    def to_dict(self) -> Json:
        return self.encoded


def time_client_call(collection: chromadb.Collection, route: str, body: Json) -> float:
    """Send body through the official client, or through the logvec package where that has no method."""
    start_time = time.perf_counter()
    if route == "search":
        [search] = body["searches"]
        collection.search(
            chromadb.Search(
                search["filter"],
                EncodedRank(search["rank"]),
                limit=search["limit"],
                select=search["select"],
            )
        )
    elif route == "get":
        logvec.Collection(collection).get_page(body["order_by"], body["limit"])
    else:
        logvec.Collection(collection).count_records(**body)
    return 1000 * (time.perf_counter() - start_time)


def iterate_logvec_cases(
    options: argparse.Namespace,
) -> Iterator[tuple[str, Callable[[], float]]]:
    """Yield the name of each case, and a function that returns the milliseconds of one request."""
    connection = Connection(options.url)
    path = load_collection(options, connection)
    cases = build_cases(options.row_count, options.dimension)
    run_warmup(
        options.warmup_seconds,
        lambda: connection.send_request(f"{path}/search", cases["search: hybrid"]())[0],
    )
    settings = Settings(anonymized_telemetry=False)
    client = chromadb.HttpClient(options.url, headers=get_headers(), settings=settings)
    collection = client.get_collection(f"search-{options.row_count}")
    request_numbers, deep_cursor = count(), ""

    def time_read(
        name: str, build_body: Callable[[], Json], uses_client: bool
    ) -> float:
        nonlocal deep_cursor
        if next(request_numbers) % 4 == 0:
            rows = random.sample(range(options.row_count), 4)
            connection.send_request(
                f"{path}/upsert", build_records(rows, options.dimension)
            )
        route, body = name.partition(":")[0], build_body()
        if uses_client:
            return time_client_call(collection, route, body)
        if name == DEEP_CURSOR_CASE:
            step = {
                "limit": min(options.row_count // 2, MAX_CURSOR_DEPTH) // 50,
                "include": [],
            }
            for _ in range(0 if deep_cursor else 50):
                deep_cursor = connection.send_request(
                    f"{path}/get", body | step | {"cursor": deep_cursor}
                )[1]["next_cursor"]
            body["cursor"] = deep_cursor
        return connection.send_request(f"{path}/{route}", body)[0]

    for name, build_body in cases.items():
        yield name, partial(time_read, name, build_body, False)
    for name in CLIENT_CASES:
        yield f"client {name}", partial(time_read, name, cases[name], True)
    yield from iterate_route_cases(
        connection.send_request, path, options.row_count, options.dimension
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="http://HOST:PORT, or a postgresql:// URL")
    parser.add_argument("passages_path", type=Path)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--dimension", type=int, default=384)
    parser.add_argument("--loaders", type=int, default=4, help="loading processes")
    parser.add_argument("--cases", default="", help="regular expression of case names")
    parser.add_argument("--requests", type=int, default=300, help="per case")
    parser.add_argument(
        "--case-seconds", type=float, default=3, help="ends a case early"
    )
    parser.add_argument("--warmup-seconds", type=int, default=0)
    options = parser.parse_args()
    passages.extend(options.passages_path.read_text().splitlines())
    print("case | first ms | p50 ms | p99 ms | requests")
    is_postgres = options.url.startswith("postgres")
    for name, time_request in (
        iterate_postgres_cases if is_postgres else iterate_logvec_cases
    )(options):
        if not re.search(options.cases, name):
            continue
        first, times = time_request(), list[float]()
        deadline = time.monotonic() + options.case_seconds
        while (
            not times or len(times) < options.requests and time.monotonic() < deadline
        ):
            times.append(time_request())
        median, tail = np.percentile(times, [50, 99], method="higher")
        print(
            f"{name} | {first:.1f} | {median:.1f} | {tail:.1f} | {len(times)}",
            flush=True,
        )


if __name__ == "__main__":
    main()
