"""E22, ISO-3: one tenant's large scans use more than half of a query node's processors.

Trigger: 8 clients send queries with 256 vectors to 140,000 rows. --control has 120,000 rows, which the scan workers do not serve.

Cause: the scan workers (internal/engine/index) run outside the scheduler's limit per tenant.
If other processes occupy the cores, the node stays below that limit, and the script exits with 0.
"""

import argparse
import concurrent.futures
import json
import os
import time
from pathlib import Path

import numpy
from stress_support import (
    Cluster,
    HarnessError,
    encode_vectors,
    run_main,
    send_request,
    wait_until,
)

PROCESSOR_COUNT, CLIENT_COUNT, LOAD_SECONDS = 3, 8, 4
DIMENSION, BATCH_ROW_COUNT = 64, 10_000
# The margin covers the runtime and short work.
MAX_CORE_COUNT = PROCESSOR_COUNT / 2 + 0.15
FLAGS = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 1s --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def upsert_with_retries(endpoint: str, path: str, records: object) -> None:
    if not wait_until(
        lambda: send_request(endpoint, "POST", path + "/upsert", records)[0] == 200, 120
    ):
        raise HarnessError(f"no upsert to {path=} succeeded within 120 s")


def send_queries(endpoint: str, path: str, body: bytes, deadline: float) -> None:
    while time.monotonic() < deadline:
        send_request(endpoint, "POST", path + "/query", body, timeout_seconds=3)


def run_scenario(arguments: argparse.Namespace) -> tuple[bool, str]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:PROCESSOR_COUNT])
    os.environ["GOMAXPROCS"] = str(PROCESSOR_COUNT)
    row_count = 120_000 if arguments.control else 140_000
    vectors = numpy.random.default_rng(1).standard_normal((row_count, DIMENSION), "f4")
    with Cluster(arguments.port, FLAGS.split()) as cluster:
        path = cluster.create_collection("records")
        for start in range(0, row_count, BATCH_ROW_COUNT):
            end = start + BATCH_ROW_COUNT
            records = {
                "ids": list(map(str, range(start, end))),
                "embeddings": encode_vectors(vectors[start:end]),
            }
            upsert_with_retries(cluster.endpoints[0], path, records)
        wait_until(lambda: cluster.get_backlog(path) == 0, 8)
        body = json.dumps(
            {"query_embeddings": vectors[:256].round(2).tolist(), "include": []}
        ).encode()
        process_id = cluster.nodes[cluster.list_node_names("query")[0]]["pid"]
        deadline = time.monotonic() + 1 + LOAD_SECONDS
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(CLIENT_COUNT):
                executor.submit(
                    send_queries, cluster.endpoints[0], path, body, deadline
                )
            time.sleep(1)  # The first queries load the collection.
            start_time, start_cpu_seconds = (
                time.monotonic(),
                read_cpu_seconds(process_id),
            )
            time.sleep(LOAD_SECONDS)
            cpu_seconds = read_cpu_seconds(process_id) - start_cpu_seconds
            core_count = cpu_seconds / (time.monotonic() - start_time)
        return (
            core_count > MAX_CORE_COUNT,
            f"the query node used {core_count=:.2f} of {PROCESSOR_COUNT}; expected at most {MAX_CORE_COUNT}",
        )


if __name__ == "__main__":
    run_main(run_scenario)
