"""After an accepted loss, a re-created tenant has the records_written of its deleted predecessor (DEL-7, USG-11).

Tenants are deleted and created again, and write nothing. One node, without the system shard, then returns to a copy from
before the deletions. --control returns no node to its copy.
"""

import argparse
import shutil
import time

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario

TENANTS_PATH = "/api/v2/tenants"
NAMES = [f"tenant-{index}" for index in range(8)]
RECORDS = {"ids": ["a", "b"], "embeddings": [[1], [2]], "documents": ["x" * 9000] * 2}


def check_usage(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    flags = ["--shards=4", "--replication-factor=1", "--backup-interval=0"]
    servers = cluster.define_founders("server", ["server-0", "server-1"], *flags)
    cluster.set_seeds(start_nodes(servers))
    client = cluster.create_client(servers[0])
    system_name = require(cluster.get_status(), "a status")["shards"][0]["leader"]
    (data_node,) = (server for server in servers if server.name != system_name)
    for name in NAMES:
        database_path = client.create_tenant(name)[1]
        for index in range(6):
            path = client.create_collection(f"notes-{index}", database_path)
            client.require_success("POST", path + "/add", RECORDS)
    for server in servers:
        server.stop()
    shutil.copytree(data_node.directory, directory + "/copy")
    start_nodes(servers)
    for name in NAMES:
        headers = {"x-logvec-permanent": "true"} if options.permanent else {}
        client.require_success("DELETE", f"{TENANTS_PATH}/{name}", headers=headers)
        client.create_tenant(name)
    for server in servers:
        server.stop()
    if not options.control:
        shutil.rmtree(data_node.directory)
        shutil.move(directory + "/copy", data_node.directory)
    result = cluster.run_command("cluster", "accept-loss", "--offline")
    require(result[0] == 0, f"cluster accept-loss: {result}")
    start_nodes(servers)
    time.sleep(20)  # The reconciliation takes a few seconds.
    usages = [
        client.require_success("GET", f"{TENANTS_PATH}/{name}/usage") for name in NAMES
    ]
    counts = {field: [usage[field] for usage in usages] for field in usages[0]}
    return any(map(any, counts.values())), f"usage of the new tenants: {counts}"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--permanent", action="store_true", help="skip the recycle bin")


run_scenario(check_usage, add_arguments)
