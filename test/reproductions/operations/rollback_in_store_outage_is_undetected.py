"""A rolled-back majority loses the writes of an object store outage, and reads get 200.

Trigger: one log node and the object store are down during two writes. The disks of the other
two log nodes return to copies from before them. --control keeps the object store running.
"""

import argparse
import shutil
import signal
import subprocess
import time

from harness.conditions import wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(directory, options.port)
    log_nodes = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=3"
    )
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    client, majority = cluster.create_client(query_node), log_nodes[:2]
    path = client.create_collection("memories")
    client.require_success(
        "POST", path + "/add", {"ids": ["deleted"], "embeddings": [[1, 2]]}
    )
    for node in log_nodes:
        node.stop()
    for node in majority:
        subprocess.run(
            ["cp", "-a", node.directory, node.directory + ".copy"], check=True
        )
    start_nodes(log_nodes)
    log_nodes[2].stop()
    client.require_success("GET", path + "/count")
    time.sleep(4)  # A node uploads no commit record in its first 3 s.
    if not options.control:
        cluster.store.stop(signal.SIGKILL)
    client.require_success(
        "POST", path + "/add", {"ids": ["added"], "embeddings": [[3, 4]]}
    )
    client.require_success("POST", path + "/delete", {"ids": ["deleted"]})
    time.sleep(3)  # Several upload intervals of commit records.
    for node in majority:
        node.send_signal(signal.SIGKILL)
    for node in majority:
        node.stop()
        shutil.rmtree(node.directory)
        shutil.move(node.directory + ".copy", node.directory)
    if not options.control:
        start_nodes([cluster.store])
    for node in log_nodes:
        node.start()
    wait_until(lambda: client.send_request("POST", path + "/get", {})[0] == 200, 25)
    status, reply = client.send_request("POST", path + "/get", {})
    ids = reply["ids"] if status == 200 else None
    return ids not in (
        None,
        ["added"],
    ), f"expected ids=['added'] or an error; got status={status} ids={ids}"


if __name__ == "__main__":
    run_scenario(run_test)
