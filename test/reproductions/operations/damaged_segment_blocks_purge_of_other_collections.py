"""A damaged segment keeps another collection's deleted data in the object store.

Trigger: two collections share a pack. One byte of the first one's segment is overwritten, and
the second collection is deleted. --control leaves the pack intact.
"""

import argparse
import secrets

from harness.client import DATABASE_PATH
from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario

TIMEOUT_SECONDS = 30


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(
        directory,
        options.port,
        LOGVEC_FLUSH_AGE="4s",
        LOGVEC_PURGE_AGE="15s",
        LOGVEC_DELETION_DELAY="1s",
        LOGVEC_BACKUP_INTERVAL="0",
    )
    cluster.set_seeds(
        start_nodes(cluster.define_founders("log", ["log-0"], "--shards=1"))
    )
    query_node, compactor = start_nodes(
        [cluster.define_node(role, f"{role}-0") for role in ("query", "compactor")]
    )
    client = cluster.create_client(query_node)
    for attempt in range(5):
        documents = [secrets.token_hex(16) for _ in range(2)]
        paths = [
            client.create_collection(f"{name}-{attempt}")
            for name in ("damaged", "deleted")
        ]
        for path, document in zip(paths, documents):
            client.require_success(
                "POST",
                path + "/add",
                {"ids": ["a"], "embeddings": [[1, 2]], "documents": [document]},
            )
        for path in paths:
            client.wait_until_indexed(path)
        if pack_paths := set.intersection(*map(cluster.find_objects, documents)):
            break
    require(pack_paths, "the collections share a pack")
    compactor.stop()  # Its disk cache can have an intact copy.
    start_nodes([cluster.define_node("compactor", "compactor-1")])
    if not options.control:
        with open(pack_paths.pop(), "r+b") as pack_file:
            pack_file.seek(pack_file.read().index(documents[0].encode()))
            pack_file.write(b"!")
    client.require_success("DELETE", f"{DATABASE_PATH}/collections/deleted-{attempt}")
    is_purged = bool(
        wait_until(lambda: not cluster.find_objects(documents[1]), TIMEOUT_SECONDS, 0.5)
    )
    return (
        not is_purged,
        f"expected the purge within {TIMEOUT_SECONDS} s at --purge-age=15s; is_purged={is_purged}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
