"""A restarted draining node answers /readyz with 200 while its replicas are unconfirmed.

Trigger: one of four log nodes is down, so the drain of another cannot end. The draining node restarts. --control omits the drain.
"""

import argparse

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import Node, start_nodes
from harness.runner import run_scenario

OBSERVATION_SECONDS = 12


def count_unconfirmed_replicas(node: Node) -> int:
    return int(sum(node.read_metrics("logvec_raft_unconfirmed_replicas")))


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    # A replacement of the stopped node would confirm the replicas.
    nodes = cluster.define_founders(
        "log", [f"log-{i}" for i in range(4)], "--shards=12", "--replacement-delay=5m"
    )
    cluster.set_seeds(nodes)
    start_nodes(nodes)
    status = require(wait_until(cluster.get_status, 30), "the cluster has a status")
    system_shard = status["shards"][0]
    next(node for node in nodes if node.name not in system_shard["replicas"]).stop()
    restarted = next(
        node
        for node in nodes[1:3]  # Each is alone in its zone, and so has every shard.
        if node.name != system_shard["leader"]
    )
    if not options.control:
        cluster.run_command(
            "cluster", "drain", restarted.name, "--allow-zone-majority", timeout=8
        )
        states = {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}
        require(states[restarted.name] == "draining", f"{restarted.name} drains")
    restarted.stop()
    restarted.start()
    was_ready = bool(wait_until(restarted.is_ready, OBSERVATION_SECONDS))
    unconfirmed_count = wait_until(
        lambda: count_unconfirmed_replicas(restarted), OBSERVATION_SECONDS
    )
    require(unconfirmed_count, f"{restarted.name} has an unconfirmed replica")
    return was_ready, (
        f"expected was_ready=False with unconfirmed_count={unconfirmed_count}; got {was_ready}"
    )


if __name__ == "__main__":
    run_scenario(run_test)
