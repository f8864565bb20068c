"""After a server is lost, another server of its zone holds almost twice its share of replicas.

Trigger: one of nine servers in three zones is killed, and --replacement-delay passes.
The script checks the placement, and sends no load. --control kills no server.
"""

import collections
import signal

from operations_support import (
    Cluster,
    get_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)

MAX_SHARE_RATIO, TIMEOUT_SECONDS = 1.6, 60


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_binary())
    names = [f"server-{index}" for index in range(9)]
    servers = start_nodes(
        cluster.define_founders(
            "server", names, "--shards=18", "--replacement-delay=15s"
        )
    )
    if not options.control:
        servers.pop(4).stop(signal.SIGKILL)
    cluster.set_seeds(servers)

    def count_replicas():
        status = require(wait_until(cluster.get_status, 60), "cluster status")
        counts = collections.Counter(
            name
            for shard in status["shards"]
            for name in shard["replicas"] or []
            if name in shard["target"]
        )
        return [counts[server.name] for server in servers], 3 * len(
            status["shards"]
        ) / len(servers)

    def is_unbalanced():
        counts, share = count_replicas()
        return max(counts) > MAX_SHARE_RATIO * share

    has_bug = wait_until(is_unbalanced, TIMEOUT_SECONDS, 1)
    counts, share = count_replicas()
    return (
        has_bug,
        f"expected at most {MAX_SHARE_RATIO} times {share:.1f} replicas per server; got replica_counts={counts}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
