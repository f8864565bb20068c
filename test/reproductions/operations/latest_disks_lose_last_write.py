"""A latest disk loses its last write without a report, if no majority of the latest disks returns.

Trigger: two of three log nodes acknowledge a delete that no commit record or receipt covers, run on earlier disks, and get their
latest disks back in the order of --case. Only the case "minority" fails. --control returns both disks at once, without another change.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import Node, start_nodes
from harness.runner import run_scenario

# The indexes of the nodes that return in each step. The cases "moved-*" first move the replicas of node 1, and "emptied" empties its disk.
RETURN_STEPS = {
    "minority": [[0]],
    "emptied": [[0], [1]],
    "sequential": [[0], [1]],
    "moved-first": [[1], [0]],
    "moved-last": [[0], [1]],
    "moved-together": [[0, 1]],
}


def move_replicas(cluster: ManualCluster, source: Node) -> None:
    start_nodes([cluster.define_node("log", "log-3", "--zone=zone-1")])
    for arguments in (("add", "log-3"), ("drain", source.name)):
        require(cluster.run_command("cluster", *arguments)[0] == 0, arguments)

    def is_moved() -> bool:
        return source.read_log().count("destroying removed replica") == 2

    require(wait_until(is_moved, 90), f"the move from {source.name}")


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    log_nodes = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=1"
    )
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    client, majority = cluster.create_client(query_node), log_nodes[:2]
    path = client.create_collection("memories")
    client.require_success(
        "POST", path + "/add", {"ids": ["deleted"], "embeddings": [[1, 2]]}
    )
    log_nodes[2].stop()
    time.sleep(8)  # The leader transfers end, so the delete is the only lost entry.
    cluster.store.stop(signal.SIGKILL)
    for node in majority:
        node.pause()
    for node in majority:
        subprocess.run(
            ["cp", "-a", node.directory, node.directory + ".copy"], check=True
        )
    for node in majority:
        node.resume()
    client.require_success("POST", path + "/delete", {"ids": ["deleted"]})
    for node in [*majority, query_node]:
        node.stop(signal.SIGKILL)
    shutil.rmtree(query_node.directory)
    for node in majority:
        os.rename(node.directory, node.directory + ".latest")
        os.rename(node.directory + ".copy", node.directory)
    start_nodes([cluster.store])
    start_nodes([*log_nodes, query_node])
    require(
        client.require_success("POST", path + "/get", {})["ids"],
        "an undetected rollback",
    )

    if options.case == "emptied" and not options.control:
        majority[1].stop()
        shutil.rmtree(majority[1].directory)
        start_nodes([majority[1]])
        time.sleep(8)
    if options.case.startswith("moved") and not options.control:
        move_replicas(cluster, majority[1])
    for step in [[0, 1]] if options.control else RETURN_STEPS[options.case]:
        returning_nodes = [majority[index] for index in step]
        for node in returning_nodes:
            node.stop()
            shutil.rmtree(node.directory)
            os.rename(node.directory + ".latest", node.directory)
        for node in returning_nodes:
            node.start()
        time.sleep(8)

    status, reply = client.send_request("POST", path + "/get", {})
    has_report = "reason rollback" in cluster.run_command("cluster", "status")[1]
    unready_nodes = [node.name for node in majority if not node.is_ready()]
    ids = reply["ids"] if status == 200 else None
    return (
        ids != [] and not (has_report and unready_nodes),
        f"expected ids=[] or a reported rollback; got {status=} {ids=} {has_report=} {unready_nodes=}",
    )


if __name__ == "__main__":
    run_scenario(
        run_test,
        lambda parser: parser.add_argument(
            "--case", choices=RETURN_STEPS, default="minority"
        ),
    )
