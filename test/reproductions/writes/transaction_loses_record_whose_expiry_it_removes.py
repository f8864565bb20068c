"""A transaction that adds a record with a past expiry time, and then removes that time, leaves no record.

--control adds it with a future time.
"""

import argparse
import time

from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario


def check_commit(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    client = ManualCluster(directory, options.port).start_server()
    path = client.create_collection("notes")
    expiry_time = time.time() + (3600 if options.control else -3600)
    addition = {
        "ids": ["a"],
        "embeddings": [[1.0]],
        "metadatas": [{"logvec:expires_at": expiry_time}],
    }
    update = {"ids": ["a"], "metadatas": [{"logvec:expires_at": None}]}
    operations = [
        {"operation": "add", "payload": addition},
        {"operation": "update", "payload": update},
    ]
    client.require_success(
        "POST", path + "/conditional/commit", {"operations": operations}
    )
    ids = client.require_success("POST", path + "/get", {})["ids"]
    return ids != ["a"], f"expected ids=['a']; got {ids=}"


run_scenario(check_commit)
