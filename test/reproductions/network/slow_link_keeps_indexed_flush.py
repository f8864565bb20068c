"""A slow compactor keeps the indexed flush of one large write beyond --flush-age, beside an unimpaired compactor.

Trigger: compactor-0 receives --slow-rate bytes per second from the log, and holds the flush of one write of 25 MB.
Other collections get 3 MB/s of writes. --control does not limit compactor-0. --import-collection-count 20 makes it a pack flush.
"""

import argparse
import collections
import threading
import time

import numpy
from harness.client import Client, RetryPolicy, encode_vectors
from harness.proxied_cluster import ProxiedCluster
from harness.runner import run_scenario
from harness.tcp_proxy import Link, RateLimitedLink

COLLECTION_COUNT, DIMENSION = 12, 1536
LOG_NODE_INDEXES, SLOW_COMPACTOR_INDEX = (1, 2, 3), 5


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    slow_link = RateLimitedLink(
        1500 if 0 < options.slow_rate < 1e6 and not options.control else 1 << 16
    )

    def select_links(source_index: int, destination_index: int) -> tuple[Link, Link]:
        is_limited = (
            source_index == SLOW_COMPACTOR_INDEX
            and destination_index in LOG_NODE_INDEXES
        )
        return Link(1 << 16), slow_link if is_limited else Link(1 << 16)

    cluster = ProxiedCluster(
        directory,
        options.port,
        select_links,
        LOGVEC_SHARDS=str(options.shard_count),
        LOGVEC_FLUSH_AGE="5s",
        LOGVEC_BACKUP_INTERVAL="0",
        LOGVEC_PROCESSORS="4",
        LOGVEC_WAL_BYTES=options.wal_bytes,
    )
    log_nodes = cluster.add_log_nodes(3)
    gateway = Client(cluster.add_node("query").http_port)
    retrying_client = gateway.with_options(retry_policy=RetryPolicy(attempt_count=10))
    slow_compactor = cluster.add_node("compactor")
    fast_compactor = cluster.define_node("compactor", "compactor-1")
    paths, status_counts = (
        [
            gateway.create_collection(f"collection-{index}")
            for index in range(COLLECTION_COUNT)
        ],
        collections.Counter(),
    )
    vectors = encode_vectors(
        numpy.random.default_rng(1).standard_normal(
            (options.import_row_count, DIMENSION)
        )
    )
    slow_link.bytes_per_second.value = 0 if options.control else options.slow_rate
    request_length = len(vectors) // options.import_collection_count
    for start in range(0, len(vectors), request_length):
        retrying_client.require_success(
            "POST",
            gateway.create_collection(f"import-{start}") + "/add",
            {
                "ids": [str(start + index) for index in range(request_length)],
                "embeddings": vectors[start : start + request_length],
            },
        )
    time.sleep(7)  # compactor-0 acquires the flush.
    cluster.start_nodes([fast_compactor])
    start_time = time.monotonic()

    def write_records(collection_index):
        time.sleep(collection_index / COLLECTION_COUNT)
        while (send_time := time.monotonic()) < start_time + options.duration_seconds:
            body = {
                "ids": [str(index) for index in range(40)],
                "embeddings": vectors[:40],
            }
            status_counts[
                gateway.send_request("POST", paths[collection_index] + "/upsert", body)[
                    0
                ]
            ] += 1
            time.sleep(max(0, send_time + 1 - time.monotonic()))

    threads, tail_ages = (
        [
            threading.Thread(target=write_records, args=(index,))
            for index in range(COLLECTION_COUNT)
        ],
        [],
    )
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        time.sleep(2)
        tail_ages.append(
            round(
                max(
                    age
                    for node in log_nodes
                    for age in node.read_metrics("logvec_shard_oldest_tail_seconds", 5)
                )
            )
        )
    lines = sorted(
        f"{line[:240]} {node.name}"
        for node in (slow_compactor, fast_compactor)
        for line in node.find_log_lines("WARN")
    )
    print(*lines[:14], f"tail_ages={tail_ages[::2]}", sep="\n")
    return set(status_counts) != {200} or max(tail_ages) > 60, (
        f"expected no refused write and no tail above 60 s; got status_counts={dict(status_counts)} max_tail_age={max(tail_ages)}s "
        f"revocation_count={sum('revoked a slow job of another' in line for line in lines)}"
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--slow-rate", type=float, default=200e3)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--import-row-count", type=int, default=4000)
    parser.add_argument("--import-collection-count", type=int, default=1)
    parser.add_argument("--wal-bytes", default="1GiB")
    parser.add_argument("--duration-seconds", type=int, default=70)


if __name__ == "__main__":
    run_scenario(run_test, add_arguments)
