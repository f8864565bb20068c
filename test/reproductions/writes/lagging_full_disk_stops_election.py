"""A shard has no leader if its election needs a replica that has lagged since its disk became full, so its reads get 503.

Promise: docs/internals/log.md, "With a full majority, writes get 503 or 504. Reads continue".

Trigger: another program fills the disk of log-0. Each collection gets a write, which log-0 cannot store. Then the disk of log-1 is filled too, and log-2 is killed.
--control fills both disks at once, without the writes. The script runs under `unshare -rm` to mount the disks.
"""

import argparse
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness.disks import enter_mount_namespace, keep_disk_full, restart_on_tmpfs
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

COLLECTION_COUNT, DOCUMENT_BYTES = 30, 500_000


def check_reads(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = "--no-restart --wal-bytes 96MiB --query-cache-bytes 256MiB --disk-cache-bytes 64MiB"
    with (
        start_supervised_cluster(directory, options.port, flags) as cluster,
        ThreadPoolExecutor(COLLECTION_COUNT) as executor,
        ExitStack() as stack,
    ):
        restart_on_tmpfs([cluster.nodes["log-0"], cluster.nodes["log-1"]], 200)
        paths = [
            cluster.clients[0].create_collection(f"collection{index}")
            for index in range(COLLECTION_COUNT)
        ]
        stack.enter_context(keep_disk_full(cluster.nodes["log-0"].directory))
        time.sleep(0 if options.control else 3)
        upsert = {
            "ids": ["only"],
            "embeddings": [[1, 2]],
            "documents": ["d" * DOCUMENT_BYTES],
        }
        for path in [] if options.control else paths:
            cluster.clients[0].require_success("POST", path + "/upsert", upsert)
        stack.enter_context(keep_disk_full(cluster.nodes["log-1"].directory))
        time.sleep(1)
        cluster.nodes["log-2"].stop(signal.SIGKILL)
        statuses = Counter(
            executor.map(
                lambda path: cluster.clients[0].send_request("GET", path + "/count")[0],
                paths,
            )
        )
        return (
            set(statuses) != {200},
            f"expected 200 for {COLLECTION_COUNT} counts, got statuses={dict(statuses)}",
        )


if __name__ == "__main__":
    enter_mount_namespace("-rm", "true")
    run_scenario(check_reads)
