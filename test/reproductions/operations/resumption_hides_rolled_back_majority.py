"""After `cluster resume --without-records`, no node reports a rolled-back majority when the store returns (K39).

Trigger: one log node and the object store are down during two writes. The other two nodes return to copies that are older
than their own commit records, and the query node restarts with an empty directory. The operator resumes the cluster.
--control starts the store before the nodes, which stops the shard.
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
    cluster = ManualCluster(directory, options.port, LOGVEC_WAL_BYTES="64MiB")
    log_nodes = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=1"
    )
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    client, majority = cluster.create_client(query_node), log_nodes[:2]
    path = client.create_collection("memories")
    time.sleep(4)
    for node in majority:
        node.pause()
        subprocess.run(
            ["cp", "-a", node.directory, node.directory + ".copy"], check=True
        )
        node.resume()
    body = {"ids": ["deleted"], "embeddings": [[1, 2]]}
    client.post_until_accepted(path + "/upsert", body, 20)
    time.sleep(2)
    cluster.store.stop(signal.SIGKILL)
    log_nodes[2].stop(signal.SIGKILL)
    client.post_until_accepted(path + "/upsert", body | {"ids": ["added"]}, 20)
    client.post_until_accepted(path + "/delete", {"ids": ["deleted"]}, 20)
    for node in [query_node, *majority]:
        node.stop(signal.SIGKILL)
        shutil.rmtree(node.directory)
    for node in majority:
        shutil.move(node.directory + ".copy", node.directory)
    if options.control:
        start_nodes([cluster.store])
    for node in log_nodes:
        node.start()

    def resume_cluster() -> bool:
        cluster.run_command("cluster", "resume", "--without-records", timeout=3)
        return all(node.is_ready() for node in log_nodes)

    if not options.control:
        wait_until(resume_cluster, 15, 0.5)
        start_nodes([cluster.store])
    query_node.start()
    time.sleep(options.report_timeout)

    def read_ids() -> list[str] | None:
        status, reply = client.with_options(timeout=3).send_request(
            "POST", path + "/get", {}
        )
        return reply["ids"] if status == 200 else None

    ids = wait_until(read_ids, 6)
    running_count = sum(node.is_running() for node in log_nodes)
    is_lost = ids not in (None, ["added"])
    return is_lost, f"expected ids=['added'] or an error; got {ids=} {running_count=}"


run_scenario(
    run_test,
    lambda parser: parser.add_argument("--report-timeout", type=float, default=10),
)
