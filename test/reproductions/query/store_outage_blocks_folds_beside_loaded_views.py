"""During an outage of the object store, folds of loaded views whose rows are not cached stop the reads of a collection in memory.

Trigger: each large collection has answered a count, and their segments exceed the disk cache. The store is down. They get
updates and then one reader each. Another tenant upserts 1,100 records into a collection in memory, and counts it.
Control: the large collections get no request during the outage.
"""

import argparse
import collections
import shutil
import signal
import time

import numpy
from harness.client import encode_vectors
from harness.processes import start_thread
from harness.runner import run_scenario
from harness.separate_roles import create_tenant_client, start_separate_roles


def upsert_records(client, path, row_count, dimension=384):
    for start in range(0, row_count, 5000):
        ids = [str(row) for row in range(start, min(row_count, start + 5000))]
        vectors = encode_vectors(numpy.random.rand(len(ids), dimension))
        client.require_success(
            "POST", path + "/upsert", {"ids": ids, "embeddings": vectors}
        )


def run(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster, [node] = start_separate_roles(
        directory,
        options.port,
        LOGVEC_QUERY_CACHE_BYTES="512MiB",
        LOGVEC_WAL_BYTES="256MiB",
        LOGVEC_PROCESSORS="3",
        LOGVEC_DISK_CACHE_BYTES=options.disk_cache_bytes,
        log_flags=("--flush-age=3s",),
    )
    tenants = [
        create_tenant_client(cluster, node, f"tenant{index}") for index in range(3)
    ]
    cold = []
    for client, database_path in tenants[:2]:
        cold.append((client, client.create_collection("large", database_path)))
        upsert_records(*cold[-1], 50000)
    for client, path in list(cold):
        client.wait_until_indexed(path)
        for index in range(options.cold_count // 2 - 1):
            fork_id = client.require_success(
                "POST", path + "/fork", {"new_name": f"fork{index}"}
            )["id"]
            cold.append((client, path.rpartition("/")[0] + "/" + fork_id))
    node.stop()
    shutil.rmtree(node.directory)
    node.start().wait_until_ready()
    for client, path in cold:
        client.require_success("GET", path + "/count")
    time.sleep(3)
    warm_client, database_path = tenants[2]
    warm_path = warm_client.create_collection("warm", database_path)
    upsert_records(warm_client, warm_path, 1100)
    warm_client.require_success("GET", warm_path + "/count")
    for client, path in cold:
        client.require_success("GET", path + "/count")
    if options.fault == "pause":
        cluster.store.pause()
    else:
        cluster.store.stop(signal.SIGKILL)
    for client, path in [] if options.control else cold:
        for start in (0, 4500):
            ids = [str(row) for row in range(start, start + 4500)]
            client.require_success(
                "POST",
                path + "/update",
                {"ids": ids, "metadatas": [{"read": True}] * len(ids)},
            )
    end_time = time.monotonic() + 25
    cold_results = collections.Counter()

    def read_cold(client, path):
        while time.monotonic() < end_time:
            start_time = time.monotonic()
            status = client.send_request("GET", path + "/count")[0]
            cold_results[status, round(time.monotonic() - start_time)] += 1
            time.sleep(1)

    for entry in [] if options.control else cold:
        start_thread(read_cold, *entry)
    time.sleep(1)
    results = []
    while time.monotonic() < end_time:
        upsert_records(warm_client, warm_path, 1100)
        start_time = time.monotonic()
        status, reply = warm_client.send_request("GET", warm_path + "/count")
        results.append((status, round(time.monotonic() - start_time, 2)))
        if status != 200:
            print(status, reply)
        time.sleep(1)
    return any(
        status != 200 or duration > 5 for status, duration in results
    ), f"warm={results} cold={dict(cold_results)}"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--fault", choices=["kill", "pause"], default="kill")
    parser.add_argument("--disk-cache-bytes", default="64MiB")
    parser.add_argument("--cold-count", type=int, default=6)


run_scenario(run, add_arguments)
