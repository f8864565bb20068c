"""A second disk that fills during a voluntary leadership transfer leaves shards without a leader, so their reads get 503.

Promise: DUR-16 and docs/log.md, "With a full majority, writes get 503 or 504. Reads continue".

Trigger: under a write load, the disk of log-0 is full. Another program alternately fills and frees the disk of log-1, at times that do not depend on the
cluster's state. No process stops, and no link fails. --control leaves space on log-0. The script runs under `unshare -rm` to mount the disks.
"""

import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

sys.dont_write_bytecode = True
from cluster_support import Cluster, enter_mount_namespace, run_scenario, wait_until

COLLECTION_COUNT, DISK_MIB, TIMEOUT_SECONDS = 60, 200, 110
LOG_NAMES = ["log-0", "log-1", "log-2"]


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


def check_reads(port, is_control):
    with (
        Cluster(
            port,
            "--wal-bytes 96MiB --flush-age 500ms --deletion-delay 0s --query-cache-bytes 256MiB --disk-cache-bytes 64MiB",
        ) as cluster,
        ThreadPoolExecutor(COLLECTION_COUNT) as executor,
        ExitStack() as stack,
    ):
        wait_until(
            lambda: all(map(cluster.is_ready, LOG_NAMES)), "the log nodes are ready"
        )
        for name in LOG_NAMES:
            cluster.kill_node(name)
            cluster.move_to_tmpfs(name, DISK_MIB)
        for name in LOG_NAMES:
            cluster.start_node(name)
        wait_until(
            lambda: all(map(cluster.is_ready, LOG_NAMES)),
            "the log nodes are ready on their own disks",
        )
        paths = [
            cluster.create_collection(f"collection{index}")
            for index in range(COLLECTION_COUNT)
        ]

        def count_read_statuses(timeout):
            return Counter(
                executor.map(
                    lambda path: cluster.send_request(
                        0, "GET", path + "/count", timeout=timeout
                    )[0],
                    paths,
                )
            )

        if set(statuses := count_read_statuses(30)) != {200}:
            raise RuntimeError(
                f"reads before the fault have statuses={statuses}, expected 200"
            )

        def write_records():
            upsert = {
                "ids": ["only"],
                "embeddings": [[1, 2]],
                "documents": ["d" * 1_500_000],
            }
            while not is_finished.wait(0.05):
                cluster.send_request(
                    0, "POST", random.choice(paths) + "/upsert", upsert, timeout=0.4
                )

        stack.callback((is_finished := threading.Event()).set)
        for _ in range(4):
            threading.Thread(target=write_records).start()
        time.sleep(2)
        if not is_control:
            stack.enter_context(keep_disk_full(cluster.nodes["log-0"]["data_dir"]))
        time.sleep(3)
        end_time, round_count = time.monotonic() + TIMEOUT_SECONDS, 0
        while time.monotonic() < end_time and set(statuses) == {200}:
            time.sleep(free_seconds := random.uniform(1.9, 2.25))
            round_count += 1
            with keep_disk_full(cluster.nodes["log-1"]["data_dir"]):
                time.sleep(0.6)
                if set(statuses := count_read_statuses(30)) != {200}:
                    statuses = count_read_statuses(
                        30
                    )  # Only an outage that outlasts two deadlines counts.
        return (
            set(statuses) != {200},
            f"expected 200 for {COLLECTION_COUNT} counts, got statuses={dict(statuses)} at {round_count=} {free_seconds=:.2f}",
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(__doc__, check_reads)
