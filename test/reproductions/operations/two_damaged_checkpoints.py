"""Two running log nodes must keep their state when Pebble compactions read their damaged checkpoint tables.

Trigger: one damaged byte in each table of two nodes. --purge-age=20s compacts the tables every 5 s. --control damages one node.
The same nodes then start with damaged tables.
"""

import argparse
import os
import time
from pathlib import Path

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    flags = ["--shards=1", "--purge-age=20s", "--flush-age=2s"]
    log_nodes = cluster.define_founders("log", ["log-0", "log-1", "log-2"], *flags)
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    client = cluster.create_client(query_node)
    path = client.create_collection("memories")
    record = {"ids": ["first"], "embeddings": [[1, 2]]}
    client.require_success("POST", path + "/add", record)
    # The restart stores a checkpoint, and synchronizes the purges.
    for node in log_nodes:
        node.stop()
    start_nodes(log_nodes)
    damaged_nodes = log_nodes[: 1 if options.control else 2]

    def damage_tables() -> None:
        for node in damaged_nodes:
            for table_path in Path(node.directory).glob("state/checkpoint/*.sst"):
                with table_path.open("r+b") as table:
                    value = os.pread(table.fileno(), 1, 10)[0]
                    os.pwrite(table.fileno(), bytes([value ^ 0xFF]), 10)

    def count_logs(text: str) -> int:
        return sum(text in node.read_log() for node in damaged_nodes)

    def is_damage_handled() -> bool:
        handled_count = count_logs("discarding local") + count_logs(
            "rebuilt the damaged"
        )
        return handled_count >= len(damaged_nodes)

    damage_tables()
    require(wait_until(is_damage_handled, 60), "a rebuilt or discarded state")
    time.sleep(3)
    status = client.send_request(
        "POST", path + "/upsert", {**record, "ids": ["second"]}
    )[0]
    if status != 200 or count_logs("discarding local"):
        return (
            True,
            f"status={status}, expected 200; discard_count={count_logs('discarding local')}",
        )
    for node in damaged_nodes:
        node.stop()
    damage_tables()
    start_nodes(damaged_nodes)
    row_count = client.require_success("GET", path + "/count")
    replaced_count = count_logs("replaced the damaged")
    return row_count != 2 or replaced_count != len(
        damaged_nodes
    ), f"{row_count=}, expected 2; {replaced_count=}"


if __name__ == "__main__":
    run_scenario(run_test)
