"""Python's delete_collection("..") deletes the database, and delete_database("..") the tenant.

Trigger: the chromadb client resolves ".." and removes the trailing slash, so its request equals a
valid deletion. --control uses the invalid name "...", which the client sends unchanged.
"""

import chromadb
from chromadb.config import Settings
from chromadb.errors import ChromaError
from cluster_support import run_script, start_cluster


def check_promise(arguments):
    name, outcomes = "..." if arguments.control else "..", {}
    with start_cluster(arguments.port, "--servers", "1", "--shards", "2") as cluster:
        for operation in ("delete_collection", "delete_database"):
            key, database_path = cluster.create_tenant(operation)
            collection_id = cluster.require_success(
                "POST", database_path + "/collections", {"name": "memories"}
            )["id"]
            collection_path = f"{database_path}/collections/{collection_id}"
            cluster.require_success(
                "POST", collection_path + "/add", {"ids": ["a"], "embeddings": [[1, 0]]}
            )
            if operation == "delete_collection":
                client = chromadb.HttpClient(
                    "127.0.0.1",
                    cluster.ports[0],
                    headers={"x-chroma-token": key},
                    tenant=operation,
                    database="main",
                    settings=Settings(anonymized_telemetry=False),
                )
                call_arguments = (name,)
            else:
                client = chromadb.AdminClient(
                    Settings(
                        chroma_api_impl="chromadb.api.fastapi.FastAPI",
                        chroma_server_host="127.0.0.1",
                        chroma_server_http_port=cluster.ports[0],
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
            status, record_count = cluster.send_request(
                "GET", collection_path + "/count"
            )
            if status not in (200, 404):
                raise RuntimeError(
                    f"count returned status={status} body={record_count}"
                )
            outcomes[operation] = {"client_error": client_error, "count_status": status}
    return any(
        outcome["count_status"] == 404 for outcome in outcomes.values()
    ), f"name={name!r}: expected count_status=200; got {outcomes}"


if __name__ == "__main__":
    run_script(check_promise)
