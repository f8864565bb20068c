"""If disks become full during the deletion of a collection, every listing of its database gets 503 until there is space.

Promise: docs/internals/log.md, "With a full majority, writes get 503 or 504. Reads continue".

Trigger: each tenant creates and deletes a collection in a loop, while another program fills the disks of two of three log nodes.
--control omits the deletions. The script runs under `unshare -rm` to mount the disks.
"""

import argparse
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from harness.disks import enter_mount_namespace, keep_disk_full, restart_on_tmpfs
from harness.runner import run_scenario
from harness.supervised_cluster import SupervisedCluster, start_supervised_cluster

TENANT_COUNT, MAX_ROUND_COUNT, FULL_NODE_NAMES = 32, 10, ["log-0", "log-1"]


def collect_listing_failures(
    cluster: SupervisedCluster, paths: list[str], is_control: bool
) -> list[tuple[int, Any]]:
    is_stopped, writer = threading.Event(), cluster.clients[0].with_options(timeout=2)

    def change_collections(path: str) -> None:
        while not is_stopped.is_set():
            name = uuid.uuid4().hex
            writer.send_request("POST", path, {"name": name})
            if not is_control:
                writer.send_request("DELETE", f"{path}/{name}")

    with ThreadPoolExecutor(TENANT_COUNT) as executor, ExitStack() as stack:
        stack.callback(is_stopped.set)
        changes = executor.map(change_collections, paths)
        time.sleep(2)
        for name in FULL_NODE_NAMES:
            stack.enter_context(keep_disk_full(cluster.nodes[name].directory))
        time.sleep(1)
        is_stopped.set()
        list(changes)
        responses = executor.map(
            lambda path: cluster.clients[0].send_request("GET", path), paths
        )
        return [response for response in responses if response[0] != 200]


def check_listings(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = "--no-restart --wal-bytes 96MiB --query-cache-bytes 256MiB --disk-cache-bytes 64MiB"
    with start_supervised_cluster(directory, options.port, flags) as cluster:
        restart_on_tmpfs([cluster.nodes[name] for name in FULL_NODE_NAMES], 200)
        paths = []
        for index in range(TENANT_COUNT):
            name = f"tenant{index}"
            databases_path = f"/api/v2/tenants/{name}/databases"
            cluster.clients[0].require_success(
                "POST", "/api/v2/tenants", {"name": name}
            )
            cluster.clients[0].require_success("POST", databases_path, {"name": "main"})
            paths.append(databases_path + "/main/collections")
        for _ in range(MAX_ROUND_COUNT):
            if failures := collect_listing_failures(cluster, paths, options.control):
                break
        return (
            bool(failures),
            f"expected 200 for {TENANT_COUNT} listings, got failure_count={len(failures)} {failures[:1]}",
        )


if __name__ == "__main__":
    enter_mount_namespace("-rm", "true")
    run_scenario(check_listings)
