"""If disks become full during the deletion of a collection, every listing of its database gets 503 until there is space.

Promise: DUR-16 and docs/internals/log.md, "With a full majority, writes get 503 or 504. Reads continue".

Trigger: each tenant creates and deletes a collection in a loop, while another program fills the disks of two of three log nodes.
--control omits the deletions. The script runs under `unshare -rm` to mount the disks.
"""

import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

sys.dont_write_bytecode = True
from cluster_support import (
    Cluster,
    enter_mount_namespace,
    keep_disk_full,
    run_scenario,
)

TENANT_COUNT, MAX_ROUND_COUNT, FULL_NODE_NAMES = 32, 10, ["log-0", "log-1"]


def collect_listing_failures(
    cluster: Cluster, paths: list[str], is_control: bool
) -> list[tuple[int, Any]]:
    is_stopped = threading.Event()

    def change_collections(path: str) -> None:
        while not is_stopped.is_set():
            name = uuid.uuid4().hex
            cluster.send_request(0, "POST", path, {"name": name}, timeout=2)
            if not is_control:
                cluster.send_request(0, "DELETE", f"{path}/{name}", timeout=2)

    with ThreadPoolExecutor(TENANT_COUNT) as executor, ExitStack() as stack:
        stack.callback(is_stopped.set)
        changes = executor.map(change_collections, paths)
        time.sleep(2)
        for name in FULL_NODE_NAMES:
            stack.enter_context(keep_disk_full(cluster.nodes[name]["data_dir"]))
        time.sleep(1)
        is_stopped.set()
        list(changes)
        responses = executor.map(
            lambda path: cluster.send_request(0, "GET", path), paths
        )
        return [response for response in responses if response[0] != 200]


def check_listings(port: int, is_control: bool) -> tuple[bool, str]:
    flags = "--wal-bytes 96MiB --query-cache-bytes 256MiB --disk-cache-bytes 64MiB"
    with Cluster(port, flags) as cluster:
        cluster.restart_on_tmpfs(FULL_NODE_NAMES, 200)
        paths = []
        for index in range(TENANT_COUNT):
            name = f"tenant{index}"
            databases_path = f"/api/v2/tenants/{name}/databases"
            cluster.require_success(0, "POST", "/api/v2/tenants", {"name": name})
            cluster.require_success(0, "POST", databases_path, {"name": "main"})
            paths.append(databases_path + "/main/collections")
        for _ in range(MAX_ROUND_COUNT):
            if failures := collect_listing_failures(cluster, paths, is_control):
                break
        return (
            bool(failures),
            f"expected 200 for {TENANT_COUNT} listings, got failure_count={len(failures)} {failures[:1]}",
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(__doc__, check_listings)
