"""Two running log nodes discard their state together, because Pebble compactions read their damaged checkpoint tables.

Trigger: one damaged byte in each table of two nodes. --purge-age=20s compacts the tables every 5 s. --control damages one node.
"""

import argparse
import os
import time
from pathlib import Path

from operations_support import (
    Cluster,
    get_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)


def run_test(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = Cluster(directory, options.port, get_binary())
    flags = ["--shards=1", "--purge-age=20s", "--flush-age=2s"]
    log_nodes = cluster.define_founders("log", ["log-0", "log-1", "log-2"], *flags)
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    api = cluster.get_api(query_node)
    path = api.create_collection("memories")
    record = {"ids": ["first"], "embeddings": [[1, 2]]}
    api.call("POST", path + "/add", record)
    # The restart stores a checkpoint, and synchronizes the purges.
    for node in log_nodes:
        node.stop()
    start_nodes(log_nodes)
    damaged_nodes = log_nodes[: 1 if options.control else 2]
    for node in damaged_nodes:
        for table_path in Path(node.directory).glob("state/checkpoint/*.sst"):
            with table_path.open("r+b") as table:
                value = os.pread(table.fileno(), 1, 10)[0]
                os.pwrite(table.fileno(), bytes([value ^ 0xFF]), 10)

    def count_discards() -> int:
        return sum("discarding local" in node.read_log() for node in damaged_nodes)

    require(wait_until(count_discards, 60), "a discarded state")
    time.sleep(3)
    status = api.send("POST", path + "/upsert", record)[0]
    is_lost = status != 200 and count_discards() == 2
    return is_lost, f"status={status}, expected 200; discard_count={count_discards()}"


if __name__ == "__main__":
    run_scenario(run_test)
