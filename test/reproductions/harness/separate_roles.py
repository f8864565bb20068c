"""A cluster with one process for each role, and clients of its tenants."""

from harness.client import Client
from harness.manual_cluster import ManualCluster
from harness.node import Node, start_nodes


def start_separate_roles(
    directory: str,
    port: int,
    query_node_count: int = 1,
    log_flags: tuple[str, ...] = (),
    latency: str = "none",
    **variables: str,
) -> tuple[ManualCluster, list[Node]]:
    """Start one log node, one compactor and the query nodes, which it returns."""
    settings = {
        "LOGVEC_PROCESSORS": "8",
        "LOGVEC_WAL_BYTES": "2GiB",
        "LOGVEC_QUERY_CACHE_BYTES": "2GiB",
        "LOGVEC_DISK_CACHE_BYTES": "1GiB",
        **variables,
    }
    cluster = ManualCluster(directory, port, latency, **settings)
    log_nodes = cluster.define_founders(
        "log", ["log-0"], "--shards=1", "--backup-interval=0", *log_flags
    )
    cluster.set_seeds(start_nodes(log_nodes))
    query_nodes = [
        cluster.define_node("query", f"query-{index}")
        for index in range(query_node_count)
    ]
    start_nodes([*query_nodes, cluster.define_node("compactor", "compactor-0")])
    return cluster, query_nodes


def create_tenant_client(
    cluster: ManualCluster, node: Node, name: str
) -> tuple[Client, str]:
    """Return a client with a key of the new tenant, and the path of its database."""
    admin = cluster.create_client(node).with_options(timeout=60)
    key, database_path = admin.create_tenant(name)
    return admin.with_options(key=key), database_path
