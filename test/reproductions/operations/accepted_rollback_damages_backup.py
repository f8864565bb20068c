"""After an operator accepts a rollback, a backup of the discarded history stays intact.

Trigger: three log nodes return to copies from before the backup, report the rollback, and continue after `cluster accept-loss`.
--case overwrite: a flush reuses the key of a segment of the backup.
--case deletion: a collection is deleted, and its shard lacks the hold of the backup.
--case manifest: the next backup reuses the ID. --control restarts the nodes on their latest disks.
"""

import argparse
import os
import shutil
import signal
import time

from harness.client import DATABASE_PATH, PERMANENT_HEADERS
from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    flags = ["--shards=1", "--flush-age=1s", "--deletion-delay=1s"]
    log_nodes = cluster.define_founders("log", ["log-0", "log-1", "log-2"], *flags)
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    nodes = [cluster.define_node("compactor", "compactor-0"), query_node, *log_nodes]
    client = cluster.create_client(query_node)

    def flush_record(record_id: str) -> None:
        client.require_success(
            "POST", path + "/add", {"ids": [record_id], "embeddings": [[1, 2]]}
        )
        client.wait_until_indexed(path)

    def kill_nodes() -> None:
        for node in nodes:
            node.stop(signal.SIGKILL)

    def is_rollback_reported() -> bool:
        return all("reason=rollback" in node.read_log() for node in log_nodes)

    def find_backup_damage() -> str:
        rows = cluster.run_command("backup", "list")[1].splitlines()
        if backup_row.split() not in [row.split() for row in rows]:
            return f"the listing lacks {backup_row!r}"
        status, output = cluster.run_command("verify", "--backup=1")
        return "" if status == 0 else f"status={status} output={output!r}"

    start_nodes(nodes)
    path = client.create_collection("memories")
    if options.case == "deletion":
        flush_record("before-copy")
    kill_nodes()
    for node in log_nodes:
        shutil.copytree(node.directory, node.directory + ".copy")
    start_nodes(nodes)
    if options.case != "deletion":
        flush_record("before-backup")
    require(cluster.run_command("backup", "create")[0] == 0, "a verified backup")
    backup_row = cluster.run_command("backup", "list")[1].splitlines()[-1]
    time.sleep(1)  # Two upload intervals of commit records.
    kill_nodes()
    if not options.control:
        for node in log_nodes:
            shutil.rmtree(node.directory)
            os.rename(node.directory + ".copy", node.directory)
        for node in nodes:
            node.start()
        require(wait_until(is_rollback_reported, 60), "a reported rollback")
        status, output = cluster.run_command("cluster", "accept-loss")
        require(status == 0, f"an accepted loss, but got {output!r}")
    else:
        start_nodes(nodes)
    require(wait_until(lambda: all(node.is_ready() for node in nodes), 60), "readiness")
    require(not find_backup_damage(), "an intact backup after the restart")
    if options.case == "overwrite":
        flush_record("after-the-last-restart")
    elif options.case == "deletion":
        client.require_success(
            "DELETE", f"{DATABASE_PATH}/collections/memories", headers=PERMANENT_HEADERS
        )
    else:
        require(cluster.run_command("backup", "create")[0] == 0, "a second backup")
    damage = wait_until(find_backup_damage, 10, interval=0.5)
    return bool(damage), f"expected backup 1 to stay intact; got damage={damage}"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    cases = ["overwrite", "deletion", "manifest"]
    parser.add_argument("--case", choices=cases, default="overwrite")


if __name__ == "__main__":
    run_scenario(run_test, add_arguments)
