"""copy_changes omits a permanent record without an error.

Trigger: the record was written with the documented key logvec:literal:expires_at, which expires nothing, and which an
import of an export sends. --control uses an ordinary key.
"""

import argparse

import chromadb
import logvec
from harness.runner import run_scenario
from harness.supervised_cluster import ONE_SERVER_FLAGS, start_supervised_cluster


def check_copy(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    with start_supervised_cluster(directory, options.port, ONE_SERVER_FLAGS) as cluster:
        client = chromadb.HttpClient(
            host="127.0.0.1",
            port=cluster.clients[0].port,
            headers={"x-chroma-token": cluster.admin_key},
        )
        source, target = (
            logvec.Collection(client.create_collection(name, embedding_function=None))
            for name in ("source", "target")
        )
        key = "expires_at" if options.control else "logvec:literal:expires_at"
        source.add_records(
            ids=["a"], embeddings=[[1]], metadatas=[{key: 1_700_000_000}]
        )
        page = source.copy_changes(target, lambda records: [[1, 2]] * len(records))
        counts = source.count_records(), target.count_records()
        return (
            counts[0] != counts[1],
            f"has_more={page.has_more}; record counts of the source and the target: {counts}",
        )


run_scenario(check_copy)
