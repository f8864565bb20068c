"""A query node whose cache file system is frozen does not exit on SIGTERM after a write.

It needs root, for a loop device in a private mount namespace. --control omits the freeze.
"""

import argparse
import os
import signal
import subprocess
import time

from harness.conditions import wait_until
from harness.disks import enter_mount_namespace, mount_image, run_or_skip
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

# The documented shutdown takes at most 12 s.
EXIT_TIMEOUT_SECONDS = 20


def check_shutdown(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    with start_supervised_cluster(
        directory, options.port, "--no-restart --log-nodes 1 --query-nodes 1 --shards 1"
    ) as cluster:
        path = cluster.clients[0].create_collection("notes")
        node = cluster.nodes["query-0"]
        node.stop(signal.SIGKILL)
        image, mount_point = os.path.join(directory, "disk"), node.directory
        run_or_skip("mkfs.ext4", "-q", image, "100m")
        mount_image(image, mount_point)
        node.start().wait_until_ready(90)
        time.sleep(3)
        try:
            if not options.control:
                run_or_skip("fsfreeze", "--freeze", mount_point)
            body = {"ids": ["record"], "embeddings": [[1, 2]]}
            cluster.clients[0].require_success("POST", path + "/add", body)
            time.sleep(1)
            node.send_signal(signal.SIGTERM)
            wait_until(lambda: not node.is_running(), EXIT_TIMEOUT_SECONDS, 0.1)
            is_running = node.is_running()
        finally:
            command = ["fsfreeze", "--unfreeze", mount_point]
            subprocess.run(command, check=False, capture_output=True)
    return is_running, f"{is_running=} {EXIT_TIMEOUT_SECONDS} s after SIGTERM"


if __name__ == "__main__":
    os.environ["PATH"] += ":/usr/sbin"
    enter_mount_namespace("--mount", "fsfreeze", "--version")
    run_scenario(check_shutdown)
