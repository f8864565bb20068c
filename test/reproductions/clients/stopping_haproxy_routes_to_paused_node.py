"""A stopping HAProxy runs no health checks, so it sends the next request of an idle connection to a paused node.

Trigger: the process gets the soft stop of a reload, and one of three query nodes is then paused. --control omits the stop.
"""

import argparse
import signal
import time

from harness.haproxy import start_haproxy
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.processes import run_concurrently
from harness.runner import run_scenario

CLIENT_COUNT = 24


def check_routes(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory + "/cluster", options.port)
    log_nodes = cluster.define_founders("log", ["log-0"], "--shards=6")
    cluster.set_seeds(log_nodes)
    query_nodes = [cluster.define_node("query", f"query-{i}") for i in range(3)]
    start_nodes(log_nodes + query_nodes)
    ports = {node.name: node.http_port for node in query_nodes}
    client, proxy = start_haproxy(
        ports, cluster.admin_key, directory, options.port + 90
    )
    node_client = cluster.create_client(query_nodes[0])
    paths = [node_client.create_collection(f"notes-{i}") for i in range(CLIENT_COUNT)]
    clients = [client.with_options(is_persistent=True, timeout=10) for _ in paths]
    body = {"ids": ["a"], "embeddings": [[1.0]]}
    for path, persistent_client in zip(paths, clients, strict=True):
        persistent_client.post_until_accepted(path + "/upsert", body, 60)
    if not options.control:
        proxy.send_signal(signal.SIGUSR1)
    time.sleep(1)
    query_nodes[0].pause()
    time.sleep(6)
    statuses = run_concurrently(
        lambda i: clients[i].send_request("POST", paths[i] + "/upsert", body)[0],
        CLIENT_COUNT,
    )
    failure_count = CLIENT_COUNT - statuses.count(200)
    return failure_count > 0, f"{failure_count=} of {CLIENT_COUNT} writes: {statuses=}"


run_scenario(check_routes)
