"""Reads get 503 while a large unflushed write crosses a slow link from the log node.

Trigger: a restarted query node reads a write of 16 MB at 1 MB/s. --control uses 100 MB/s.
"""

import argparse
import signal
import time

from harness.conditions import HarnessError, wait_until
from harness.runner import run_scenario
from harness.supervised_cluster import (
    SupervisedCluster,
    parse_port,
    start_supervised_cluster,
)
from harness.tcp_proxy import start_shared_link_proxy

RECORD_COUNTS, DOCUMENT_BYTES = {"large": 640, "probe": 1}, 25_000


def route_log_nodes_through_proxies(
    cluster: SupervisedCluster, bytes_per_second: float
) -> None:
    """Restarts the log and query nodes with proxy addresses for the log nodes."""
    nodes = cluster.list_nodes("log") + cluster.list_nodes("query")
    for node in reversed(nodes):
        node.stop(signal.SIGKILL if node.role == "log" else signal.SIGTERM, 30)
    for port, address in enumerate(cluster.description["seeds"], cluster.port + 150):
        start_shared_link_proxy(port, parse_port(address), bytes_per_second)
        for node in nodes:
            node.arguments = [
                flag.replace(address, f"127.0.0.1:{port}")
                if flag.startswith(("--initial-cluster=", "--seeds="))
                else flag
                for flag in node.arguments
            ]
    for node in nodes:
        node.start()
        if node.role != "log":
            node.wait_until_ready()
    time.sleep(3)


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = "--no-restart --no-auth --log-nodes 1 --query-nodes 1 --compactors 0 --shards 1 --query-cache-bytes 1GiB --disk-cache-bytes 256MiB --wal-bytes 512MiB"
    with start_supervised_cluster(
        directory, options.port, flags, request_timeout=60
    ) as cluster:
        client = cluster.clients[0]
        paths = {
            name: client.create_collection(name, space="l2") for name in RECORD_COUNTS
        }
        for name, record_count in RECORD_COUNTS.items():
            body = {
                "ids": list(map(str, range(record_count))),
                "embeddings": [[1, 2]] * record_count,
                "documents": ["d" * DOCUMENT_BYTES] * record_count,
            }
            client.require_success("POST", paths[name] + "/add", body)
        route_log_nodes_through_proxies(cluster, 100e6 if options.control else 1e6)

        def get_count_status(name):
            return client.send_request("GET", paths[name] + "/count")[0]

        if not wait_until(lambda: get_count_status("probe") == 200, 60, 0.25):
            raise HarnessError("no count succeeded within 60 s of the restart")
        status = get_count_status("large")
        return status != 200, f"expected status=200 for the count; got status={status}"


if __name__ == "__main__":
    run_scenario(run_test)
