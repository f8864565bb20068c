"""A rolled-back majority loses writes that no commit record or receipt covers, and reads get 200.

Trigger: one log node and the object store are down during two writes. The disks of the other two log nodes
return to copies from between their last commit records and those writes, and the query node restarts with an empty directory. --control keeps the object store running.
--commit-record-sync passes that flag. The outage then starts after the writes, because none is acknowledged during one.
"""

import argparse
import shutil
import signal
import subprocess

from harness.conditions import wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(directory, options.port)
    log_nodes = cluster.define_founders(
        "log",
        ["log-0", "log-1", "log-2"],
        "--shards=1",
        f"--commit-record-sync={options.commit_record_sync}",
    )
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    client, majority = cluster.create_client(query_node), log_nodes[:2]
    path = client.create_collection("memories")

    def write_until_acknowledged(operation, body):
        client.post_until_accepted(f"{path}/{operation}", body, 120)

    write_until_acknowledged("upsert", {"ids": ["deleted"], "embeddings": [[1, 2]]})
    log_nodes[2].stop()
    if not options.control and not options.commit_record_sync:
        cluster.store.stop(signal.SIGKILL)
    for node in majority:
        node.pause()
    for node in majority:
        subprocess.run(
            ["cp", "-a", node.directory, node.directory + ".copy"], check=True
        )
    for node in majority:
        node.resume()
    write_until_acknowledged("upsert", {"ids": ["added"], "embeddings": [[3, 4]]})
    write_until_acknowledged("delete", {"ids": ["deleted"]})
    if not options.control:
        cluster.store.stop(signal.SIGKILL)
    query_node.stop(signal.SIGKILL)
    shutil.rmtree(query_node.directory)
    for node in majority:
        node.stop()  # A clean stop uploads a commit record if the store is reachable.
        shutil.rmtree(node.directory)
        shutil.move(node.directory + ".copy", node.directory)
    if not options.control:
        start_nodes([cluster.store])
    for node in [*log_nodes, query_node]:
        node.start()

    def read_records():
        status, reply = client.send_request("POST", path + "/get", {})
        return reply if status == 200 else None

    reply = wait_until(read_records, 30)
    ids = reply["ids"] if reply else None
    has_bug = ids not in (None, ["added"])
    return has_bug, f"expected ids=['added'] or an error; got ids={ids}"


if __name__ == "__main__":
    run_scenario(
        run_test,
        lambda parser: parser.add_argument("--commit-record-sync", action="store_true"),
    )
