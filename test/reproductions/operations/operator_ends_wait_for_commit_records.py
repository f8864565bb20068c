"""The operator's commands end the wait of a restarted cluster, and refuse to act on a healthy one.

Trigger: three servers lose power, and start while the object store is down. Later they start on earlier copies of their disks.
--control omits the copies.
"""

import argparse
import os
import shutil
import signal
from pathlib import Path

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    names = ["server-0", "server-1", "server-2"]
    servers = cluster.define_founders("server", names, "--shards=1")
    cluster.set_seeds(servers)
    client = cluster.create_client(servers[0])

    def require_command(expected_status: int, text: str, *arguments: str) -> None:
        status, output = cluster.run_command("cluster", *arguments)
        require(status == expected_status and text in output, f"{text!r} in {output!r}")

    def list_records() -> set[Path]:
        return set(cluster.objects_directory.glob("kcommits*"))

    def kill_servers() -> None:
        for server in servers:
            server.stop(signal.SIGKILL)

    def start_waiting_servers(reason: str, remedy: str) -> None:
        def is_reported() -> bool:
            output = cluster.run_command("cluster", "status", "--timeout=1s")[1]
            return output.count(f"reason {reason}") == 3 and remedy in output

        for server in servers:
            server.start()
        require(wait_until(is_reported, 60), f"a status with {reason=} and {remedy=}")

    start_nodes(servers)
    path = client.create_collection("memories")
    client.require_success(
        "POST", path + "/add", {"ids": ["kept"], "embeddings": [[1, 2]]}
    )
    require_command(1, "no log node waits", "accept-loss")
    require_command(1, "is running", "accept-loss", "--offline")
    require_command(1, "no log node waits", "resume", "--without-records")
    kill_servers()
    for server in servers:
        shutil.copytree(server.directory, server.directory + ".copy")

    cluster.store.stop(signal.SIGKILL)
    start_waiting_servers("store", "cluster resume --without-records")
    require_command(1, "--without-records is required", "resume")
    require_command(0, "resumes", "resume", "--without-records")
    client.require_success(
        "POST", path + "/add", {"ids": ["later"], "embeddings": [[3, 4]]}
    )
    earlier_records = list_records()
    start_nodes([cluster.store])
    require(wait_until(lambda: list_records() - earlier_records, 60), "a new record")

    if not options.control:
        kill_servers()
        for server in servers:
            shutil.rmtree(server.directory)
            os.rename(server.directory + ".copy", server.directory)
        start_waiting_servers("rollback", "cluster accept-loss")
        require_command(1, "no log node waits", "resume", "--without-records")
        kill_servers()
        require_command(0, "Started history 1", "accept-loss", "--offline")
        start_nodes(servers)
    expected_ids = ["kept", "later"] if options.control else ["kept"]
    ids = client.require_success("POST", path + "/get", {})["ids"]
    return ids != expected_ids, f"expected ids={expected_ids}; got {ids}"


if __name__ == "__main__":
    run_scenario(run_test)
