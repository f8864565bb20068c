"""Without the system shard's cell, a restart in a healthy cell makes tenant keys get 503 for collections from before the upgrade.

Trigger: e462288 creates the collections in a cluster of two cells, and every node is upgraded. The system shard's cell is killed.
The log nodes of the other cell then restart one at a time. --control omits those restarts.
Cause: FinishLoad (internal/state/shard/checkpoint.go) resets version4CreationTime, so confirmVersion4ID needs the tenant's catalog.
"""

import collections
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import (
    Api,
    Cluster,
    get_binary,
    get_release_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_release_binary("e462288"))
    log_nodes = cluster.define_founders(
        "log", [f"log-{index}" for index in range(6)], "--shards=4"
    )
    cluster.set_seeds(start_nodes(log_nodes))
    (query_node,) = start_nodes([cluster.define_node("query", "query-0")])
    api, targets = cluster.get_api(query_node), []
    for tenant_index in range(8):
        tenant_path = f"/api/v2/tenants/tenant-{tenant_index}"
        api.call("POST", "/api/v2/tenants", {"name": f"tenant-{tenant_index}"})
        api.call("POST", tenant_path + "/databases", {"name": "main"})
        tenant_api = Api(api.port, api.call("POST", tenant_path + "/keys", {})["key"])
        for index in range(4):
            path = tenant_path + "/databases/main/collections"
            targets.append(
                (
                    tenant_api,
                    path
                    + "/"
                    + api.call("POST", path, {"name": f"notes-{index}"})["id"]
                    + "/count",
                )
            )
    cluster.binary = get_binary()
    for node in [*log_nodes, query_node]:
        node.stop()
        node.arguments[0] = get_binary()
        node.start().wait_until_ready()
    system_names = require(wait_until(cluster.get_status, 30), "cluster status")[
        "shards"
    ][0]["replicas"]
    time.sleep(3)
    for name in system_names:
        cluster.nodes[name].stop(signal.SIGKILL)
    for node in log_nodes:
        if node.name not in system_names and not options.control:
            node.stop(signal.SIGKILL)
            node.start()
            time.sleep(4)
    with ThreadPoolExecutor(32) as pool:
        statuses = pool.map(lambda target: api.send("GET", target[1])[0], targets)
        available = require(
            [target for target, status in zip(targets, statuses) if status == 200],
            "a collection that the admin key reads",
        )
        replies = list(
            pool.map(lambda target: target[0].send("GET", target[1]), available)
        )
    failures = [reply for reply in replies if reply[0] != 200]
    return (
        failures,
        f"expected 200 for {len(available)} collections that the admin key reads; got {collections.Counter(reply[0] for reply in replies)} {failures[:1]}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
