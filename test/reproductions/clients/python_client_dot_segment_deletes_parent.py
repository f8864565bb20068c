"""Python's delete_collection("..") deletes the database, and delete_database("..") the tenant.

Trigger: the chromadb client resolves ".." and removes the trailing slash, so its request equals a
valid deletion. The promise is that the recycle bin undoes it, with the records and the key.
--control uses the invalid name "...", which the client sends unchanged.
"""

import argparse

import chromadb
from chromadb.config import Settings
from chromadb.errors import ChromaError
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

FLAGS = "--servers 1 --shards 2 --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


def restore_newest_entry(cluster, bin_path, body):
    for entry in cluster.clients[0].require_success("GET", bin_path + "?limit=1"):
        cluster.clients[0].require_success(
            "POST", f"{bin_path}/{entry['id']}/restore", body
        )


def read_record_ids(cluster, key, tenant):
    """Return the IDs that the tenant's application sees, or its error."""
    try:
        return (
            connect_client(cluster, key, tenant).get_collection("memories").get()["ids"]
        )
    except (ChromaError, ValueError) as error:
        return str(error)[:80]


def connect_client(cluster, key, tenant):
    return chromadb.HttpClient(
        "127.0.0.1",
        cluster.clients[0].port,
        headers={"x-chroma-token": key},
        tenant=tenant,
        database="main",
        settings=Settings(anonymized_telemetry=False),
    )


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    name, outcomes = "..." if options.control else "..", {}
    with start_supervised_cluster(directory, options.port, FLAGS) as cluster:
        for operation in ("delete_collection", "delete_database"):
            key, database_path = cluster.clients[0].create_tenant(operation)
            collection_path = cluster.clients[0].create_collection(
                "memories", database_path
            )
            cluster.clients[0].require_success(
                "POST", collection_path + "/add", {"ids": ["a"], "embeddings": [[1, 0]]}
            )
            if operation == "delete_collection":
                client = connect_client(cluster, key, operation)
                call_arguments = (name,)
            else:
                client = chromadb.AdminClient(
                    Settings(
                        chroma_api_impl="chromadb.api.fastapi.FastAPI",
                        chroma_server_host="127.0.0.1",
                        chroma_server_http_port=cluster.clients[0].port,
                        chroma_server_headers={"x-chroma-token": cluster.admin_key},
                        anonymized_telemetry=False,
                    )
                )
                call_arguments = (name, operation)
            delete_resource, client_error = getattr(client, operation), None
            try:
                delete_resource(*call_arguments)
            except ChromaError as error:
                client_error = str(error)[:80]
            status, record_count = cluster.clients[0].send_request(
                "GET", collection_path + "/count"
            )
            if status not in (200, 404):
                raise RuntimeError(
                    f"count returned status={status} body={record_count}"
                )
            if operation == "delete_collection":
                bin_path = database_path.replace(
                    "/databases/main", "/deleted_databases"
                )
                restore_newest_entry(cluster, bin_path, {})
            else:
                bin_path = database_path.partition("/tenants/")[0] + "/deleted_tenants"
                restore_newest_entry(cluster, bin_path, {"restore_keys": True})
            outcomes[operation] = {
                "client_error": client_error,
                "count_status": status,
                "final_ids": read_record_ids(cluster, key, operation),
            }
    return any(
        outcome["final_ids"] != ["a"]
        or (options.control and outcome["count_status"] != 200)
        for outcome in outcomes.values()
    ), f"name={name!r}: expected final_ids=['a']; got {outcomes}"


if __name__ == "__main__":
    run_scenario(run_test)
