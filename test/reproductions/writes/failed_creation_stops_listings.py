"""After a creation fails on full disks, every listing of that database gets 503 until there is space.

Promise: DUR-16 and docs/log.md, "With a full majority, writes get 503 or 504. Reads continue".

Trigger: another program fills the disks of two of four log nodes. Each tenant then tries to create collections, and lists its database.
--control fills the same disks, and omits the creations. The script runs under `unshare -rm` to mount the disks.
"""

import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

sys.dont_write_bytecode = True
from cluster_support import Cluster, enter_mount_namespace, run_scenario, wait_until

TENANT_COUNT, FULL_NODE_NAMES = 16, ["log-0", "log-1"]


@contextmanager
def keep_disk_full(path):
    def append_until_stopped():
        with tempfile.TemporaryFile(dir=path, buffering=0) as file:
            while not is_stopped.is_set():
                try:
                    file.write(bytes(1 << 20))
                except OSError:
                    is_stopped.wait(0.02)

    is_stopped, thread = (
        threading.Event(),
        threading.Thread(target=append_until_stopped),
    )
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def check_listings(port, is_control):
    flags = "--log-nodes 4 --wal-bytes 96MiB --query-cache-bytes 256MiB --disk-cache-bytes 64MiB"
    with (
        Cluster(port, flags) as cluster,
        ThreadPoolExecutor(TENANT_COUNT) as executor,
        ExitStack() as stack,
    ):
        wait_until(
            lambda: all(cluster.is_ready(f"log-{index}") for index in range(4)),
            "the log nodes are ready",
        )
        for name in FULL_NODE_NAMES:
            cluster.kill_node(name)
            cluster.move_to_tmpfs(name, 200)
            cluster.start_node(name)
            wait_until(
                lambda name=name: cluster.is_ready(name),
                f"{name} is ready on its own disk",
            )
        paths = []
        for index in range(TENANT_COUNT):
            cluster.require_success(
                0, "POST", "/api/v2/tenants", {"name": f"tenant{index}"}
            )
            cluster.require_success(
                0, "POST", f"/api/v2/tenants/tenant{index}/databases", {"name": "main"}
            )
            paths.append(f"/api/v2/tenants/tenant{index}/databases/main/collections")
            cluster.require_success(0, "POST", paths[-1], {"name": "existing"})
        time.sleep(
            5
        )  # The leadership transfers after the restarts must end before the fault.
        for name in FULL_NODE_NAMES:
            stack.enter_context(keep_disk_full(cluster.nodes[name]["data_dir"]))
        time.sleep(3)
        for index in range(0 if is_control else 3):
            print(
                "creation statuses:",
                dict(
                    Counter(
                        executor.map(
                            lambda path, index=index: cluster.send_request(
                                0, "POST", path, {"name": f"new{index}"}
                            )[0],
                            paths,
                        )
                    )
                ),
            )
        time.sleep(10)
        failures = [
            response
            for response in executor.map(
                lambda path: cluster.send_request(0, "GET", path), paths
            )
            if response[0] != 200
        ]
        return (
            bool(failures),
            f"expected 200 for {TENANT_COUNT} listings, got failure_count={len(failures)} {failures[:1]}",
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(__doc__, check_listings)
