"""During the documented rolling upgrade, a query node of 7af6b8b cannot write a past expiry time beside other writes.

The log nodes have LOGVEC_BINARY. --control gives the query node that binary too, and --old-log gives all nodes 7af6b8b.
"""

import argparse
import collections
import random
import time

from harness.processes import FORK, start_thread
from harness.proxied_cluster import ProxiedCluster
from harness.runner import run_scenario
from harness.tcp_proxy import DelayedLink
from harness.upgrade import get_previous_binary


def run_writes(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    link = DelayedLink(lambda: options.link_delay)
    cluster = ProxiedCluster(directory, options.port, lambda *_: (link, link))
    new_binary, cluster.binary = cluster.binary, get_previous_binary()
    log_nodes = cluster.add_log_nodes(3, "--shards=1", "--backup-interval=0")
    query_node = cluster.add_node("query")
    cluster.add_node("compactor")
    client = cluster.create_client(query_node)
    path = client.create_collection("notes")
    record = {"ids": ["a"], "embeddings": [[1.0, 2.0]]}
    client.require_success(
        "POST",
        path + "/upsert",
        record | {"metadatas": [{"logvec:expires_at": time.time() + 3600}]},
    )
    for node in [] if options.old_log else log_nodes + [query_node] * options.control:
        node.stop()
        node.arguments[0] = new_binary
        cluster.start_nodes([node])
    client.post_until_accepted(path + "/upsert", record, 30)
    deadline = time.monotonic() + 12

    def send_upserts(client_index: int) -> None:
        connection = client.with_options(is_persistent=True)
        while time.monotonic() < deadline:
            connection.send_request(
                "POST", path + "/upsert", record | {"ids": [f"other-{client_index}"]}
            )
            time.sleep(random.uniform(0, 2 * options.link_delay))

    def run_process() -> None:
        for thread in [
            start_thread(send_upserts, index) for index in range(options.writers)
        ]:
            thread.join()

    FORK.Process(target=run_process, daemon=True).start()
    time.sleep(1)
    durations, statuses = [], collections.Counter()
    while time.monotonic() < deadline - 1:
        start_time = time.monotonic()
        status, reply = client.send_request(
            "POST",
            path + "/upsert",
            record | {"metadatas": [{"logvec:expires_at": time.time() - 5}]},
        )
        durations.append(time.monotonic() - start_time)
        statuses[status] += 1
        if status != 200:
            print(f"{status=} after {durations[-1]:.1f} s: {reply}")
        time.sleep(0.2)
    return (
        max(durations) > 3,
        f"statuses={dict(statuses)} slowest={[round(value, 2) for value in sorted(durations)[-5:]]}",
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--writers", type=int, default=32)
    parser.add_argument(
        "--link-delay",
        type=float,
        default=0.005,
        help="one-way latency between nodes, in seconds",
    )
    parser.add_argument("--old-log", action="store_true")


run_scenario(run_writes, add_arguments)
