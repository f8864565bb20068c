#!/usr/bin/env python3
"""Times requests, one at a time. The key is read from LOGVEC_ADMIN_KEY. See docs/operations/route-timings.md.

suite   creates a database at each endpoint (logvec or Chroma), and times every route on the same inputs
bulk    times the collection that `logvec bench bulk` has loaded; it updates and deletes records,
        so the bench's --state no longer matches afterwards
limits  sends requests just above each limit, singly and concurrently
"""

import argparse
import http.client
import random
import re
import statistics
import time
import uuid
from collections.abc import Sequence
from typing import Any

import httpx
from cases import (
    DIMENSION,
    DOCUMENT_BYTES,
    MAX_BATCH_SIZE,
    Case,
    count_users,
    list_catalog_cases,
    list_selection_cases,
    list_write_cases,
    make_records,
)
from chromadb.errors import ChromaError
from limits import check_limits
from transports import (
    ClientTransport,
    HTTPTransport,
    RequestError,
    Transport,
    encode_body,
)

# The name, record count, dimension and document bytes of a write.
WRITE_SHAPES = [
    ("1 x 384", 1, DIMENSION, DOCUMENT_BYTES),
    ("5,461 x 384", MAX_BATCH_SIZE, DIMENSION, DOCUMENT_BYTES),
    ("1 x 4,096", 1, 4096, DOCUMENT_BYTES),
    ("500 x 4,096", 500, 4096, DOCUMENT_BYTES),
    ("1 MiB document", 1, DIMENSION, 1 << 20),
]
COLLECTION_COUNT = 1000
# Background compaction gets this long after a load. The last rows remain in the log until --flush-age.
SETTLE_SECONDS = 5
TENANT = "default_tenant"


class Target:
    """A new database at one endpoint."""

    def __init__(self, endpoint: str) -> None:
        database = f"routes-{uuid.uuid4().hex}"
        self.http = HTTPTransport(endpoint, TENANT, database)
        self.http.send_bytes(
            "POST", self.http.databases_path, encode_body({"name": database})
        )
        self.transports: list[Transport] = [
            self.http,
            ClientTransport(endpoint, TENANT, database),
        ]

    def create_collection(self, name: str) -> None:
        self.http.connection.close()
        self.http.send_request("create_collection", {"name": name})
        for transport in self.transports:
            transport.select_collection(name)

    def load_rows(self, row_count: int) -> None:
        self.create_collection(f"rows-{row_count}")
        random.seed(row_count)
        for start_key in range(0, row_count, MAX_BATCH_SIZE):
            keys = range(start_key, min(start_key + MAX_BATCH_SIZE, row_count))
            self.http.send_request("add", make_records(keys, count_users(row_count)))
        time.sleep(SETTLE_SECONDS if row_count > MAX_BATCH_SIZE else 0)


def count_reply_rows(reply: Any) -> int | None:
    if not isinstance(reply, dict) or "ids" not in reply:
        return None
    return sum(len(entry) if isinstance(entry, list) else 1 for entry in reply["ids"])


def time_case(
    transport: Transport, case: Case, arguments: argparse.Namespace
) -> tuple[list[float], int | None]:
    """Returns the milliseconds of each request, and the row count of the first reply."""
    name, route, make_body = case
    random.seed(f"{name} {type(transport).__name__}")
    if isinstance(transport, HTTPTransport):
        transport.connection.close()
        transport.connection.connect()
    samples: list[float] = []
    row_count, deadline = None, time.monotonic() + arguments.case_seconds
    while len(samples) < arguments.repeats and (
        len(samples) < arguments.min_repeats or time.monotonic() < deadline
    ):
        try:
            body = make_body()
        except IndexError:
            break  # Every added batch has been deleted.
        reply, milliseconds = transport.send_request(route, body)
        row_count = row_count if samples else count_reply_rows(reply)
        samples.append(milliseconds)
    return samples, row_count


def print_rows(
    group: str,
    targets: Sequence[Target],
    case_lists: Sequence[list[Case]],
    arguments: argparse.Namespace,
) -> None:
    """Prints one Markdown row per case. case_lists has each target's instance of the same cases."""
    for cases in zip(*case_lists, strict=True):
        name = f"{group}: {cases[0][0]}"
        if not re.search(arguments.only, name):
            continue
        cells, row_counts = [], []
        for target, case in zip(targets, cases, strict=True):
            for transport in target.transports:
                try:
                    samples, row_count = time_case(transport, case, arguments)
                except (
                    RequestError,
                    ChromaError,
                    httpx.HTTPError,
                    http.client.HTTPException,
                    OSError,
                ) as error:
                    cells.append(f"error {getattr(error, 'status', '')}".strip())
                    continue
                cells.append(
                    f"{statistics.median(samples[1:] or samples):.2f}"
                    if samples
                    else "-"
                )
                if transport is target.http and row_count is not None:
                    row_counts.append(str(row_count))
        print(
            f"| {name} | {' | '.join(cells)} | {' / '.join(dict.fromkeys(row_counts))} |",
            flush=True,
        )


def run_suite(arguments: argparse.Namespace) -> None:
    groups = arguments.groups.split(",")
    columns = [
        f"{endpoint} {kind}"
        for endpoint in arguments.endpoints
        for kind in ("HTTP", "client")
    ]
    print(
        f"| Median, ms | {' | '.join(columns)} | Rows |\n|{'---|' * (len(columns) + 2)}"
    )
    targets = [Target(endpoint) for endpoint in arguments.endpoints]
    if "catalog" in groups:
        names = [f"collection-{index}" for index in range(COLLECTION_COUNT)]
        for target in targets:
            for name in names:
                target.http.send_request("create_collection", {"name": name})
        print_rows(
            f"{COLLECTION_COUNT:,} collections",
            targets,
            [list_catalog_cases(names.copy()) for _ in targets],
            arguments,
        )
    if "writes" in groups:
        for shape_index, (group, *shape) in enumerate(WRITE_SHAPES):
            for target in targets:
                target.create_collection(f"writes-{shape_index}")
            print_rows(
                group, targets, [list_write_cases(*shape) for _ in targets], arguments
            )
    for row_count in [int(group) for group in groups if group.isdigit()]:
        for target in targets:
            target.load_rows(row_count)
        print_rows(
            f"{row_count:,} rows",
            targets,
            [list_selection_cases(row_count) for _ in targets],
            arguments,
        )


def run_bulk(arguments: argparse.Namespace) -> None:
    transport = HTTPTransport(
        arguments.endpoints[0], f"bench{arguments.seed}-0", "memories"
    )
    transport.select_collection(
        transport.send_request("list_collections", {"limit": 1})[0][0]["name"]
    )
    row_count = transport.send_request("count", None)[0]
    print(f"{row_count} rows; first, median and maximum of the others, in ms")
    for case in list_selection_cases(row_count):
        if not re.search(arguments.only, case[0]):
            continue
        try:
            first, *others = time_case(transport, case, arguments)[0]
            others = others or [first]
            print(
                f"{case[0]:28}{first:9.1f}{statistics.median(others):9.1f}{max(others):9.1f}",
                flush=True,
            )
        except RequestError as error:
            print(f"{case[0]:28}{error}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mode", choices=["suite", "bulk", "limits"])
    parser.add_argument("endpoints", nargs="+", metavar="URL")
    parser.add_argument(
        "--groups",
        default="catalog,writes,100,10000,200000",
        help="suite: catalog, writes and collection sizes",
    )
    parser.add_argument(
        "--only", default="", help="regular expression for the names to time"
    )
    parser.add_argument(
        "--repeats", type=int, default=15, help="most requests per case"
    )
    parser.add_argument(
        "--min-repeats", type=int, default=3, help="fewest requests per case"
    )
    parser.add_argument(
        "--case-seconds",
        type=float,
        default=5,
        help="time after which a case stops repeating",
    )
    parser.add_argument("--seed", type=int, default=1, help="bulk: the bench's --seed")
    parser.add_argument(
        "--concurrency", type=int, default=32, help="limits: simultaneous requests"
    )
    parser.add_argument(
        "--pid",
        type=int,
        help="limits: local query node whose resident memory is sampled",
    )
    arguments = parser.parse_args()
    if arguments.mode == "suite":
        run_suite(arguments)
    elif arguments.mode == "bulk":
        run_bulk(arguments)
    else:
        target = Target(arguments.endpoints[0])
        target.create_collection("limits")
        check_limits(target.http, arguments)


if __name__ == "__main__":
    main()
