"""`cluster drain` puts a majority of every shard into one zone, and does not say so.

Trigger: three log nodes are in three zones. A fourth joins zone-0, and the node of zone-1 is drained.
--stopped stops the node before its drain. --control drains the first node of zone-0.
"""

import argparse

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario


def is_silent(cluster: ManualCluster, name: str) -> bool:
    nodes = (cluster.get_status() or {}).get("nodes", [])
    return any(node["name"] == name and not node["is_live"] for node in nodes)


def check_zones(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(directory, options.port)
    founders = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=2", "--backup-interval=0"
    )
    cluster.set_seeds(start_nodes(founders))
    start_nodes([cluster.define_node("log", "log-3", "--zone=zone-0")])
    exit_status, output = cluster.run_command("cluster", "add", "log-3")
    require(exit_status == 0, f"cluster add: {output}")
    drained = founders[0 if options.control else 1]
    if options.stopped:
        drained.stop()
        require(
            wait_until(lambda: is_silent(cluster, drained.name), 60),
            "a node that is not live",
        )
    exit_status, output = cluster.run_command("cluster", "drain", drained.name)
    is_reported = "zone" in output
    require(exit_status == 0 or is_reported, f"cluster drain: {output}")
    shards = require(cluster.get_status(), "the cluster's status")["shards"]
    affected_count = sum(
        {"log-0", "log-3"} <= set(shard["replicas"]) for shard in shards
    )
    return (
        affected_count and not is_reported,
        f"{affected_count} of {len(shards)} shards have two replicas in zone-0; drain: {exit_status=}, {is_reported=}",
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--stopped", action="store_true")


run_scenario(check_zones, add_arguments)
