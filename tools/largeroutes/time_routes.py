#!/usr/bin/env python3
"""Times reads and writes, one at a time, on the collection that `logvec bench bulk` has loaded.

    LOGVEC_ADMIN_KEY=... time_routes.py http://HOST:8000

It updates and deletes records, so the bench's --state no longer matches afterwards.
"""

import argparse
import http.client
import json
import os
import random
import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import Any
from urllib.parse import urlsplit

DIMENSION = 384
ROWS_PER_USER = 2000
MIN_CREATED_AT, CREATED_AT_SPAN = 1_790_000_000, 10_000_000

Body = dict[str, Any]
Case = tuple[str, str, Callable[[], Body | None]]


def send_request(
    connection: http.client.HTTPConnection, path: str, body: Body | None = None
) -> tuple[Any, float]:
    """Returns the decoded reply and the milliseconds until its last byte."""
    encoded = None if body is None else json.dumps(body)
    headers = {"x-chroma-token": os.environ["LOGVEC_ADMIN_KEY"]}
    start_time = time.perf_counter()
    connection.request("GET" if body is None else "POST", path, encoded, headers)
    response = connection.getresponse()
    reply = response.read()
    milliseconds = 1000 * (time.perf_counter() - start_time)
    if response.status >= 300:
        raise RuntimeError(
            f"path={path} status={response.status} reply={reply[:200]!r}"
        )
    return json.loads(reply), milliseconds


def list_cases(row_count: int) -> list[Case]:
    """Returns (name, route, function that makes a new body) for each timed request."""

    def sample_ids(count: int) -> list[str]:
        return [f"memory-{key}" for key in random.sample(range(row_count), count)]

    def sample_user() -> str:
        return f"user-{random.randrange(row_count // ROWS_PER_USER)}"

    def sample_range(share: float) -> Body:
        start = MIN_CREATED_AT + int(random.random() * (1 - share) * CREATED_AT_SPAN)
        end = start + int(share * CREATED_AT_SPAN)
        return {"$and": [{"created_at": {"$gte": start}}, {"created_at": {"$lt": end}}]}

    def make_query(**fields: Any) -> Body:
        vector = [random.gauss(0, DIMENSION**-0.5) for _ in range(DIMENSION)]
        return {"query_embeddings": [vector], "n_results": 10, **fields}

    filters: dict[str, Callable[[], Body]] = {
        "one user": lambda: {"user_id": sample_user()},
        "range 0.1%": lambda: sample_range(0.001),
        "range 50%": lambda: sample_range(0.5),
        "user and range": lambda: {
            "$and": [{"user_id": sample_user()}, sample_range(0.5)]
        },
        "not one user": lambda: {"user_id": {"$ne": sample_user()}},
        "not one kind": lambda: {"kind": {"$ne": "fact"}},
    }
    text = {"$contains": "tao"}
    cases: list[Case] = [
        ("count", "count", lambda: None),
        ("get 1 ID", "get", lambda: {"ids": sample_ids(1)}),
        ("get 100 IDs", "get", lambda: {"ids": sample_ids(100)}),
        ("get first page of 100", "get", lambda: {"limit": 100}),
        (
            "get random page of 100",
            "get",
            lambda: {"limit": 100, "offset": random.randrange(row_count)},
        ),
        ("query", "query", make_query),
        ("query 300 results", "query", lambda: make_query(n_results=300)),
        (
            "query one user and text",
            "query",
            lambda: make_query(where=filters["one user"](), where_document=text),
        ),
    ]
    for name, make_filter in filters.items():
        cases.append(
            (
                f"query {name}",
                "query",
                partial(lambda make: make_query(where=make()), make_filter),
            )
        )
        cases.append(
            (
                f"get 100 of {name}",
                "get",
                partial(lambda make: {"limit": 100, "where": make()}, make_filter),
            )
        )
    return cases + [
        ("get 100 with text", "get", lambda: {"limit": 100, "where_document": text}),
        ("query with text", "query", lambda: make_query(where_document=text)),
        (
            "update 100 IDs",
            "update",
            lambda: {"ids": sample_ids(100), "metadatas": [{"seen": 1}] * 100},
        ),
        ("delete 100 IDs", "delete", lambda: {"ids": sample_ids(100)}),
        ("delete one user", "delete", lambda: {"where": filters["one user"]()}),
        ("delete range 0.01%", "delete", lambda: {"where": sample_range(0.0001)}),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoint")
    parser.add_argument("--seed", type=int, default=1, help="the bench's --seed")
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--only", default="", help="substring of the names to time")
    arguments = parser.parse_args()
    connection = http.client.HTTPConnection(urlsplit(arguments.endpoint).netloc)
    path = f"/api/v2/tenants/bench{arguments.seed}-0/databases/memories/collections"
    path += "/" + send_request(connection, path)[0][0]["id"]
    row_count = send_request(connection, f"{path}/count")[0]
    print(f"{row_count} rows; first, median and maximum of the others, in ms")
    for name, route, make_body in list_cases(row_count):
        if arguments.only not in name:
            continue
        try:
            first, *others = [
                send_request(connection, f"{path}/{route}", make_body())[1]
                for _ in range(arguments.repeats)
            ]
            print(
                f"{name:28}{first:9.1f}{statistics.median(others):9.1f}{max(others):9.1f}",
                flush=True,
            )
        except RuntimeError as error:
            print(f"{name:28}{error}", flush=True)


if __name__ == "__main__":
    main()
