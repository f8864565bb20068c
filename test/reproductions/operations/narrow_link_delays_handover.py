"""A leader behind a saturated link keeps a shard for more than 10 s.

Trigger: twenty clients upsert documents of 45 kB, and the link from one of three log nodes to its peers
drops to --link-bytes-per-second. --control delays each transmission by 50 ms instead, and writes small documents.
"""

import argparse
import socket
import time

from harness.conditions import wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.processes import start_thread
from harness.runner import run_scenario
from harness.tcp_proxy import (
    Link,
    RateLimitedLink,
    is_opened_by,
    move_listener,
    start_tcp_proxy,
)

COLLECTION_COUNT = 20
MAX_HANDOVER_SECONDS = 10
MEASUREMENT_SECONDS = 16


class PausingLink(Link):
    """The control's fault: each chunk waits for delay_seconds."""

    delay_seconds = 0.0

    def wait_for_transmission(self, byte_count: int) -> None:
        time.sleep(self.delay_seconds)


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(directory, options.port)
    log_nodes = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=9"
    )
    cluster.set_seeds(log_nodes)
    slow_node = log_nodes[0]
    narrow_link, pausing_link = RateLimitedLink(8192), PausingLink(8192)

    def select_links(connection: socket.socket) -> tuple[Link, Link]:
        if not is_opened_by(connection, slow_node.process_id):
            return Link(), Link()
        return pausing_link if options.control else narrow_link, Link()

    for node in log_nodes:
        start_tcp_proxy(node.rpc_port, move_listener(node), select_links)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node, cluster.define_node("compactor", "compactor")])
    client = cluster.create_client(query_node)
    paths = [client.create_collection(f"memories-{i}") for i in range(COLLECTION_COUNT)]
    document = "d" * (10 if options.control else 45_000)
    body = {"ids": ["a"], "embeddings": [[0, 1]], "documents": [document]}

    def write_records(path):
        while True:
            client.send_request("POST", path + "/upsert", body)
            time.sleep(0.1)

    def has_leaderships():
        return slow_node.read_metrics("logvec_raft_leaders")[0] > 0

    for path in paths:
        start_thread(write_records, path)
    time.sleep(5)
    if not wait_until(has_leaderships, 10):
        return False, f"inconclusive: {slow_node.name} led no shard before the fault"
    narrow_link.bytes_per_second.value = options.link_bytes_per_second
    pausing_link.delay_seconds, fault_time = 0.05, time.monotonic()
    leadership_seconds = 0
    while (elapsed_seconds := time.monotonic() - fault_time) < MEASUREMENT_SECONDS:
        if has_leaderships():
            leadership_seconds = elapsed_seconds
        time.sleep(0.2)
    return leadership_seconds > MAX_HANDOVER_SECONDS, (
        f"{slow_node.name} led a shard {leadership_seconds:.1f} s after the fault; "
        f"expected at most {MAX_HANDOVER_SECONDS} s"
    )


def add_arguments(parser):
    parser.add_argument("--link-bytes-per-second", type=int, default=250_000)


if __name__ == "__main__":
    run_scenario(run_test, add_arguments)
