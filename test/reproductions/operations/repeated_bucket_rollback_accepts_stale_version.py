"""A version from a lost history passes if_versions, because two histories get the same number.

Trigger: the bucket and the log's disk return to the same copies twice, and each loss is accepted. Both histories write
the record, and the first one's version then overwrites the second one's write. --control keeps the bucket.
"""

import argparse

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.rollback import copy_directories, restore_directories
from harness.runner import run_scenario


def check_version(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    client = cluster.start_server()
    path = client.create_collection("notes")
    nodes = [cluster.nodes["server-0"], *([] if options.control else [cluster.store])]
    copy_directories(nodes)
    versions = []
    for document in ("first history", "second history"):
        restore_directories(cluster, nodes)
        record = {"ids": ["a"], "embeddings": [[1.0]], "documents": [document]}
        client.post_until_accepted(path + "/upsert", record, 60, 0.5)
        versions += client.require_success(
            "POST", path + "/get", {"include": ["versions"]}
        )["versions"]
    update = {"ids": ["a"], "documents": ["stale"], "if_versions": versions[:1]}
    status, reply = client.send_request("POST", path + "/update", update)
    require(status in (200, 409), f"status 200 or 409, got {status=} {reply}")
    return status == 200, f"{versions=}; an update with the first got {status=}"


run_scenario(check_version)
