"""One tenant's large scans use more than half of a query node's processors.

Trigger: 8 clients send queries with 256 vectors to 140,000 rows. --control has 120,000 rows, which the scan workers do not serve.

Cause: the scan workers (internal/engine/index) run outside the scheduler's limit per tenant.
If other processes occupy the cores, the node stays below that limit, and the script exits with 0.
"""

import argparse
import concurrent.futures
import json
import os
import time

import numpy
from harness.client import Client, encode_vectors
from harness.conditions import wait_until
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

PROCESSOR_COUNT, CLIENT_COUNT, LOAD_SECONDS = 3, 8, 4
DIMENSION, BATCH_ROW_COUNT = 64, 10_000
# The margin covers the runtime and short work.
MAX_CORE_COUNT = PROCESSOR_COUNT / 2 + 0.15
FLAGS = "--no-restart --no-auth --log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 1s --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


def send_queries(client: Client, path: str, body: bytes, deadline: float) -> None:
    while time.monotonic() < deadline:
        client.send_request("POST", path + "/query", body)


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:PROCESSOR_COUNT])
    os.environ["GOMAXPROCS"] = str(PROCESSOR_COUNT)
    row_count = 120_000 if options.control else 140_000
    vectors = numpy.random.default_rng(1).standard_normal((row_count, DIMENSION), "f4")
    with start_supervised_cluster(
        directory, options.port, FLAGS, request_timeout=60
    ) as cluster:
        client = cluster.clients[0]
        path = client.create_collection("records", space="l2")
        for start in range(0, row_count, BATCH_ROW_COUNT):
            end = start + BATCH_ROW_COUNT
            records = {
                "ids": list(map(str, range(start, end))),
                "embeddings": encode_vectors(vectors[start:end]),
            }
            client.post_until_accepted(path + "/upsert", records, 120, 0.25)
        wait_until(lambda: client.is_indexed(path), 8, 0.25)
        body = json.dumps(
            {"query_embeddings": vectors[:256].round(2).tolist(), "include": []}
        ).encode()
        (query_node,) = cluster.list_nodes("query")
        deadline = time.monotonic() + 1 + LOAD_SECONDS
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(CLIENT_COUNT):
                executor.submit(
                    send_queries, client.with_options(timeout=3), path, body, deadline
                )
            time.sleep(1)  # The first queries load the collection.
            start_time, start_cpu_seconds = (
                time.monotonic(),
                query_node.read_cpu_seconds(),
            )
            time.sleep(LOAD_SECONDS)
            cpu_seconds = query_node.read_cpu_seconds() - start_cpu_seconds
            core_count = cpu_seconds / (time.monotonic() - start_time)
        return (
            core_count > MAX_CORE_COUNT,
            f"the query node used {core_count=:.2f} of {PROCESSOR_COUNT}; expected at most {MAX_CORE_COUNT}",
        )


if __name__ == "__main__":
    run_scenario(run_test)
