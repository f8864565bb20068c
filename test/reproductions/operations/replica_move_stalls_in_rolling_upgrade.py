"""A replica cannot move to an upgraded log node while a node of 49a45f1 leads its shard.

Trigger: one of four log nodes is upgraded, and the other node of its zone is killed.
--control upgrades all four.
"""

import signal

from operations_support import (
    Cluster,
    get_binary,
    get_release_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)

TIMEOUT_SECONDS = 45


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        get_release_binary("49a45f1"),
        LOGVEC_REPLACEMENT_DELAY="15s",
    )
    nodes = start_nodes(
        cluster.define_founders(
            "log", [f"log-{index}" for index in range(4)], "--shards=4"
        )
    )
    cluster.set_seeds(nodes[:3])
    for node in nodes if options.control else nodes[:1]:
        node.stop()
        node.arguments[0] = get_binary()
        node.start().wait_until_ready()
    nodes[3].stop(signal.SIGKILL)

    def count_unreplaced_replicas():
        status = require(wait_until(cluster.get_status, 60), "cluster status")
        return sum(
            nodes[3].name in (shard["replicas"] or [nodes[3].name])
            for shard in status["shards"]
        )

    is_replaced = wait_until(
        lambda: count_unreplaced_replicas() == 0, TIMEOUT_SECONDS, 1
    )
    return (
        not is_replaced,
        f"expected no replica on the killed node after {TIMEOUT_SECONDS} s; got {count_unreplaced_replicas()}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
