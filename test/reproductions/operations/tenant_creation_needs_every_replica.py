"""A tenant name with a leftover usage count cannot be created during a rolling upgrade.

Trigger: 49a45f1 deletes a tenant that has written records. The cluster is upgraded to e462288,
and then one of its three servers to LOGVEC_BINARY. --control upgrades all three.
"""

from operations_support import (
    Cluster,
    get_binary,
    get_release_binary,
    run_scenario,
    start_nodes,
    wait_until,
)

TENANT_PATH = "/api/v2/tenants/acme"


def run_test(directory, options):
    intermediate_binary = get_release_binary("e462288")
    cluster = Cluster(directory, options.port, get_release_binary("49a45f1"))
    founders = cluster.define_founders("log", ["log-0", "log-1", "log-2"], "--shards=1")
    cluster.set_seeds(founders)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*founders, query_node])
    api, collections_path = (
        cluster.get_api(query_node),
        TENANT_PATH + "/databases/main/collections",
    )
    api.call("POST", "/api/v2/tenants", {"name": "acme"})
    api.call("POST", TENANT_PATH + "/databases", {"name": "main"})
    collection_id = api.call("POST", collections_path, {"name": "notes"})["id"]
    api.call(
        "POST",
        f"{collections_path}/{collection_id}/add",
        {"ids": ["a"], "embeddings": [[1, 2]]},
    )
    api.call("DELETE", TENANT_PATH)
    query_node.stop()
    for node in founders:
        node.stop()
        node.arguments[:2] = [intermediate_binary, "server"]
        node.arguments += [
            f"--http-listen=127.0.0.1:{node.http_port}",
            f"--query-listen=127.0.0.1:{node.query_port}",
        ]
        node.start().wait_until_ready()
    for node in founders if options.control else founders[:1]:
        node.stop()
        node.arguments[0] = get_binary()
        node.start().wait_until_ready()
    api, replies = cluster.get_api(founders[0]), []
    api.call("POST", "/api/v2/tenants", {"name": "unused"})
    api.call("GET", "/api/v2/tenants/unused/usage")  # Every shard has a leader.

    def create_tenant():
        replies.append(api.send("POST", "/api/v2/tenants", {"name": "acme"}))
        return replies[-1][0] == 200

    is_created = wait_until(create_tenant, 8, 1)
    return not is_created, f"expected status=200 within 8 s; got {replies[-1]}"


if __name__ == "__main__":
    run_scenario(run_test)
