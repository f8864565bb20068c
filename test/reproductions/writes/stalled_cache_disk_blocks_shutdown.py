"""A query node whose cache file system is frozen does not exit on SIGTERM after a write.

It needs root, for a loop device in a private mount namespace. --control omits the freeze.
"""

import os
import signal
import subprocess
import sys
import time

from cluster_support import Cluster, run_scenario, wait_until

# The documented shutdown takes at most 12 s.
EXIT_TIMEOUT_SECONDS = 20


def run_or_skip(*command):
    try:
        subprocess.run(command, check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"a file system cannot be frozen here: {error}")
        sys.exit(os.EX_UNAVAILABLE)


def check_shutdown(port, is_control):
    name = "query-0"
    with Cluster(port, "--log-nodes 1 --query-nodes 1 --shards 1") as cluster:
        path = cluster.create_collection("notes")
        cluster.kill_node(name)
        image, mount_point = cluster.directory / "disk", cluster.nodes[name]["data_dir"]
        run_or_skip("mkfs.ext4", "-q", image, "100m")
        run_or_skip("mount", "-o", "loop", image, mount_point)
        cluster.mount_paths.append(mount_point)
        cluster.start_node(name)
        wait_until(lambda: cluster.is_ready(name), f"{name} is ready")
        time.sleep(3)
        try:
            if not is_control:
                run_or_skip("fsfreeze", "--freeze", mount_point)
            body = {"ids": ["record"], "embeddings": [[1, 2]]}
            cluster.require_success(0, "POST", path + "/add", body)
            time.sleep(1)
            os.kill(cluster.nodes[name]["pid"], signal.SIGTERM)
            deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
            while cluster.is_running(name) and time.monotonic() < deadline:
                time.sleep(0.1)
            is_running = cluster.is_running(name)
        finally:
            command = ["fsfreeze", "--unfreeze", mount_point]
            subprocess.run(command, check=False, capture_output=True)
    return is_running, f"{is_running=} {EXIT_TIMEOUT_SECONDS} s after SIGTERM"


if __name__ == "__main__":
    if "HAS_PRIVATE_MOUNT_NAMESPACE" not in os.environ:
        os.environ["PATH"] += ":/usr/sbin"
        run_or_skip("unshare", "--mount", "fsfreeze", "--version")
        os.environ["HAS_PRIVATE_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
    run_scenario(__doc__, check_shutdown)
