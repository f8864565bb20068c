"""chromadb's modify raises an error after it has renamed a collection that was created with `spann`.

The server returns the `spann` configuration as `hnsw`. --control uses `hnsw` in both requests.
--created-as-hnsw uses it only in the creation, which stores what an earlier release did for `spann`.
"""

import argparse

import chromadb
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario


def check_modify(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    server = ManualCluster(directory, options.port).start_server()
    client = chromadb.HttpClient(
        host="127.0.0.1", port=server.port, headers={"x-chroma-token": server.key}
    )
    index_type = "hnsw" if options.control else "spann"
    collection = client.create_collection(
        "notes",
        configuration={
            "hnsw" if options.created_as_hnsw else index_type: {"space": "cosine"}
        },
        embedding_function=None,
    )
    try:
        collection.modify(name="renamed", configuration={index_type: {"ef_search": 50}})
    except ValueError as error:
        names = [listed.name for listed in client.list_collections()]
        return True, f"modify raised {error!r}; {names=}"
    return False, "modify succeeded"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--created-as-hnsw", action="store_true")


run_scenario(check_modify, add_arguments)
