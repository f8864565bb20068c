"""Two nodes have started without their volumes. The operator returns them to their disks in turn, and shards never serve again.

Trigger: the first node returns, the shards resume, and they promote the second node's directory without a volume. The first node then discards its
intact, current disk, and deletes the quarantine. The second node is stopped with SIGTERM before the first has rejoined.
--case=discard stops it at the first node's log line, and --case=ready once the first node's /readyz is 200.
--control waits 20 s for the first node to rejoin. --nodes=3 passes, because no shard has replaced the first node's replica, so it keeps its disk.
"""

import argparse
import os
import shutil
import time
from pathlib import Path

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import Node, start_nodes
from harness.runner import run_scenario


def return_volume(node: Node) -> None:
    node.stop()
    shutil.rmtree(node.directory)
    os.rename(node.directory + ".volume", node.directory)
    node.start()


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    nodes = cluster.define_founders(
        "log",
        [f"log-{index}" for index in range(options.nodes)],
        "--shards=8",
        "--flush-age=1h",
        has_zones=False,
    )
    cluster.set_seeds(nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*nodes, query_node])
    client, (first, second, *_) = cluster.create_client(query_node), nodes
    paths = [client.create_collection(f"memories-{index}") for index in range(32)]
    for path in paths:
        client.require_success(
            "POST",
            path + "/add",
            {
                "ids": ["a"],
                "embeddings": [[1, 2]],
                "documents": ["d" * options.document_bytes],
            },
        )
    for node in (first, second):
        node.stop()
    for node in (first, second):
        os.rename(node.directory, node.directory + ".volume")
        node.start()
    time.sleep(8)
    has_remedy = wait_until(
        lambda: (
            "on their latest disks"
            in cluster.run_command("cluster", "status", "--timeout=2s")[1]
        ),
        60,
        1,
    )
    require(has_remedy, "the remedy")

    return_volume(first)
    start_time = time.monotonic()
    if options.case == "ready" and not options.control:
        first.wait_until_ready()
    else:
        wait_until(lambda: "discarding local state" in first.read_log(), 30, 0.01)
    if options.control:
        time.sleep(20)
    time.sleep(options.delay)
    interval = round(time.monotonic() - start_time, 1)
    return_volume(second)

    client, unavailable_paths = client.with_options(timeout=1), set(paths)

    def is_available() -> bool:
        unavailable_paths.difference_update(
            [
                path
                for path in unavailable_paths
                if client.send_request("GET", path + "/count") == (200, 1)
            ]
        )
        return not unavailable_paths

    time.sleep(10)
    wait_until(is_available, 10)
    quarantines = [
        node.name for node in nodes if Path(node.directory, "quarantine").exists()
    ]
    return (
        bool(unavailable_paths),
        f"{interval=} s between the restarts; {len(unavailable_paths)} of {len(paths)} collections are unavailable; {quarantines=}",
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--case", choices=["discard", "ready"], default="discard")
    parser.add_argument(
        "--delay",
        type=float,
        default=0.5,
        help="further seconds before the second restart",
    )
    parser.add_argument("--document-bytes", type=int, default=1_000_000)


run_scenario(run_test, add_arguments)
