"""A shard has no leader if its election needs a replica that has lagged since its disk became full, so its reads get 503.

Promise: DUR-16 and docs/internals/log.md, "With a full majority, writes get 503 or 504. Reads continue".

Trigger: another program fills the disk of log-0. Each collection gets a write, which log-0 cannot store. Then the disk of log-1 is filled too, and log-2 is killed.
--control fills both disks at once, without the writes. The script runs under `unshare -rm` to mount the disks.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

sys.dont_write_bytecode = True
from cluster_support import (
    Cluster,
    enter_mount_namespace,
    keep_disk_full,
    run_scenario,
)

COLLECTION_COUNT, DOCUMENT_BYTES = 30, 500_000


def check_reads(port: int, is_control: bool) -> tuple[bool, str]:
    flags = "--wal-bytes 96MiB --query-cache-bytes 256MiB --disk-cache-bytes 64MiB"
    with (
        Cluster(port, flags) as cluster,
        ThreadPoolExecutor(COLLECTION_COUNT) as executor,
        ExitStack() as stack,
    ):
        cluster.restart_on_tmpfs(["log-0", "log-1"], 200)
        paths = [
            cluster.create_collection(f"collection{index}")
            for index in range(COLLECTION_COUNT)
        ]
        stack.enter_context(keep_disk_full(cluster.nodes["log-0"]["data_dir"]))
        time.sleep(0 if is_control else 3)
        upsert = {
            "ids": ["only"],
            "embeddings": [[1, 2]],
            "documents": ["d" * DOCUMENT_BYTES],
        }
        for path in [] if is_control else paths:
            cluster.require_success(0, "POST", path + "/upsert", upsert)
        stack.enter_context(keep_disk_full(cluster.nodes["log-1"]["data_dir"]))
        time.sleep(1)
        cluster.kill_node("log-2")
        statuses = Counter(
            executor.map(
                lambda path: cluster.send_request(0, "GET", path + "/count")[0], paths
            )
        )
        return (
            set(statuses) != {200},
            f"expected 200 for {COLLECTION_COUNT} counts, got statuses={dict(statuses)}",
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(__doc__, check_reads)
