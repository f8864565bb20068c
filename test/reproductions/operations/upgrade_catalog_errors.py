"""A query node of 49a45f1 answers 500 at max_collections once the log node is upgraded.

--control restarts the log node with 49a45f1.
"""

from operations_support import (
    Cluster,
    get_binary,
    get_release_binary,
    run_scenario,
    start_nodes,
)

TENANT_PATH = "/api/v2/tenants/acme"


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_release_binary("49a45f1"))
    (log_node,) = cluster.define_founders("log", ["log-0"], "--shards=1")
    cluster.set_seeds([log_node])
    query_node = cluster.define_node("query", "query-0")
    start_nodes([log_node, query_node])
    api, path = cluster.get_api(query_node), TENANT_PATH + "/databases/main/collections"
    api.call("POST", "/api/v2/tenants", {"name": "acme"})
    api.call("PUT", TENANT_PATH + "/quota", {"max_collections": 1})
    api.call("POST", TENANT_PATH + "/databases", {"name": "main"})
    api.call("POST", path, {"name": "first"})
    log_node.stop()
    if not options.control:
        log_node.arguments[0] = get_binary()
    start_nodes([log_node])
    api.call("GET", path)
    status, reply = api.send("POST", path, {"name": "second"})
    return status == 500, f"expected status=429; got status={status} reply={reply}"


if __name__ == "__main__":
    run_scenario(run_test)
