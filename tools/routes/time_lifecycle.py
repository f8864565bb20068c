"""Time forks, restores from the recycle bin and conditional writes, one request at a time.

LOGVEC_ADMIN_KEY is the key. The collection lifecycle-ROW_COUNT is loaded unless it exists. The kinds of request alternate.
"""

import argparse
import random
import time
from collections import defaultdict
from functools import partial
from multiprocessing import get_context
from typing import Any

import numpy as np
from cases import Body
from transports import HTTPTransport, RequestError, encode_body

BATCH_SIZE = 5000

times_by_case: dict[str, list[float]] = defaultdict(list)


def open_collection(options: argparse.Namespace) -> tuple[HTTPTransport, Any]:
    transport = HTTPTransport(options.url, "default_tenant", "default_database")
    body = {"name": f"lifecycle-{options.row_count}", "get_or_create": True}
    described = transport.send_request("create_collection", body)[0]
    transport.select_collection(described["name"])
    return transport, described


def build_records(rows: range, dimension: int) -> Body:
    vectors = np.random.default_rng().standard_normal((len(rows), dimension), "f")
    return {
        "ids": [f"id-{row}" for row in rows],
        "embeddings": vectors,
        "metadatas": [{"user": row // 500} for row in rows],
    }


def build_random_record(options: argparse.Namespace) -> Body:
    row = random.randrange(options.row_count)
    return build_records(range(row, row + 1), options.dimension)


def load_batch(options: argparse.Namespace, start: int) -> None:
    rows = range(start, min(start + BATCH_SIZE, options.row_count))
    transport, body = (
        open_collection(options)[0],
        build_records(rows, options.dimension),
    )
    while True:
        try:
            transport.send_request("add", body)
            return
        except RequestError as error:
            if error.status != 429:
                raise


def record_time(case_name: str, result: tuple[Any, float]) -> Any:
    times_by_case[case_name].append(result[1])
    return result[0]


def time_writes(options: argparse.Namespace, transport: HTTPTransport) -> None:
    send_request = transport.send_request
    record_time("upsert", send_request("upsert", build_random_record(options)))
    record = build_random_record(options)
    read = send_request("get", {"ids": record["ids"], "include": ["versions"]})[0]
    body = record | {"if_versions": read["versions"]}
    record_time("if_versions", send_request("upsert", body))
    body = {"ids": build_random_record(options)["ids"], "increment": {"hits": 1}}
    record_time("patch", send_request("patch", body))
    record = build_random_record(options)
    read = send_request("conditional/get", {"ids": record["ids"]})[0]
    payload = record | {"embeddings": list(record["embeddings"])}
    body = {
        "read_token": read["read_token"],
        "read_ids": record["ids"],
        "operations": [{"operation": "upsert", "payload": payload}],
    }
    record_time("commit", send_request("conditional/commit", body))


def time_fork(options: argparse.Namespace, transport: HTTPTransport) -> None:
    """Fork a collection with uncompacted records, delete the fork, restore it, count it and purge it."""
    bin_path = f"{transport.databases_path}/default_database/deleted_collections"
    transport.send_request("upsert", build_random_record(options))
    fork = record_time("fork", transport.send_request("fork", {"new_name": "fork"}))
    transport.send_request("delete_collection", fork)
    restore_path = f"{bin_path}/{fork['id']}/restore"
    restored = record_time(
        "undelete", transport.send_bytes("POST", restore_path, encode_body({}))
    )
    count_path = f"{transport.collections_path}/{restored['id']}/count"
    row_count = record_time("first count", transport.send_bytes("GET", count_path))
    if row_count != options.row_count:
        raise RuntimeError(f"the restored fork has {row_count=}")
    transport.send_request("delete_collection", restored)
    transport.send_bytes("POST", f"{bin_path}/{restored['id']}/purge")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="http://HOST:PORT")
    parser.add_argument("row_count", type=int)
    parser.add_argument("--dimension", type=int, default=384)
    parser.add_argument("--loaders", type=int, default=4, help="loading processes")
    parser.add_argument("--writes", type=int, default=300, help="of each kind")
    parser.add_argument("--forks", type=int, default=30)
    options = parser.parse_args()
    if open_collection(options)[1]["dimension"] is None:
        with get_context("fork").Pool(options.loaders) as pool:
            starts = range(0, options.row_count, BATCH_SIZE)
            pool.map(partial(load_batch, options), starts, chunksize=1)
        transport = open_collection(options)[0]
        while transport.send_request("indexing_status", None)[0]["num_unindexed_ops"]:
            time.sleep(0.2)
    transport = open_collection(options)[0]
    transport.send_request("count", None)
    for _ in range(options.writes):
        time_writes(options, transport)
    for _ in range(options.forks):
        time_fork(options, transport)
    print("case | p50 ms | p99 ms | maximum ms | requests")
    for case_name, times in times_by_case.items():
        median, tail = np.percentile(times, [50, 99], method="higher")
        print(
            f"{case_name} | {median:.2f} | {tail:.2f} | {max(times):.2f} | {len(times)}"
        )


if __name__ == "__main__":
    main()
