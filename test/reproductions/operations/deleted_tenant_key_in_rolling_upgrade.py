"""In a rolling upgrade, a deleted tenant's key reads records of the next tenant of that name.

Trigger: an upgraded query node is paused while a query node of e462288 deletes the tenant, and
creates it again with collections. It resumes while the system shard has no quorum.
--control upgrades both query nodes.
"""

import concurrent.futures
import signal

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

NEW_DOCUMENT, TENANT_PATH = "private memory of the new tenant", "/api/v2/tenants/acme"
COLLECTIONS_PATH, COLLECTION_COUNT = TENANT_PATH + "/databases/main/collections", 16


def create_tenant(api):
    """Returns the key of the new tenant."""
    api.call("POST", "/api/v2/tenants", {"name": "acme"})
    api.call("POST", TENANT_PATH + "/databases", {"name": "main"})
    return api.call("POST", TENANT_PATH + "/keys", {})["key"]


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_release_binary("e462288"))
    log_nodes = start_nodes(
        cluster.define_founders(
            "log", [f"log-{index}" for index in range(6)], "--shards=6"
        )
    )
    cluster.set_seeds(log_nodes)
    paused_node, other_node = start_nodes(
        [cluster.define_node("query", name) for name in ("query-a", "query-b")]
    )
    for node in [*log_nodes, paused_node] + [other_node] * options.control:
        node.stop()
        node.arguments[0] = get_binary()
        node.start().wait_until_ready()
    system_shard = require(wait_until(cluster.get_status, 60), "cluster status")[
        "shards"
    ][0]
    api, paths = cluster.get_api(other_node), []
    deleted_tenant_api = Api(paused_node.http_port, create_tenant(api))
    require(
        wait_until(lambda: deleted_tenant_api.send("GET", TENANT_PATH)[0] == 200, 60),
        "query-a accepts the key",
    )
    paused_node.process.send_signal(signal.SIGSTOP)
    api.call("DELETE", TENANT_PATH)
    create_tenant(api)
    for index in range(COLLECTION_COUNT):
        collection_id = api.call(
            "POST", COLLECTIONS_PATH, {"name": f"memories-{index}"}
        )["id"]
        paths.append(f"{COLLECTIONS_PATH}/{collection_id}")
        api.call(
            "POST",
            paths[-1] + "/add",
            {"ids": ["a"], "embeddings": [[1, 0]], "documents": [NEW_DOCUMENT]},
        )
    for name in system_shard["target"]:
        cluster.nodes[name].stop(signal.SIGKILL)
    paused_node.process.send_signal(signal.SIGCONT)
    with concurrent.futures.ThreadPoolExecutor(COLLECTION_COUNT) as executor:
        replies = list(
            executor.map(
                lambda path: deleted_tenant_api.send("POST", path + "/get", {}), paths
            )
        )
    disclosure_count = sum(NEW_DOCUMENT in str(reply) for _, reply in replies)
    return (
        disclosure_count > 0,
        f"expected disclosure_count=0; got {disclosure_count}, statuses={[status for status, _ in replies]}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
