"""A backup manifest that is neither deletable nor readable keeps other deleted backups' data.

Trigger: a proxy answers 403 to the DELETE of the first backup's manifest, and to every later
request for it. Only a second backup has the collection. The collection and both backups are
deleted. --control refuses only the DELETE.
"""

import argparse
import threading
import urllib.parse

from harness.client import DATABASE_PATH
from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy

DOCUMENT, TIMEOUT_SECONDS = "the deleted document", 30
ACCESS_DENIED = 403, [], b"<Error><Code>AccessDenied</Code></Error>"


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    denied_keys, deletion_refused = [], threading.Event()

    def deny_manifest(request: StoreRequest) -> StoreResponse:
        if any(key in request.path.partition("?")[0] for key in denied_keys):
            if request.command == "DELETE":
                deletion_refused.set()
                return ACCESS_DENIED
            if deletion_refused.is_set() and not options.control:
                return ACCESS_DENIED
        return request.forward_to_store()

    def create_backup():
        """Returns the key of the new manifest."""
        status, output = cluster.run_command("backup", "create")
        require(status == 0, f"backup create: {output}")
        return urllib.parse.unquote(
            max(cluster.objects_directory.glob("*backups*manifests*")).name[1:]
        )

    cluster = ManualCluster(
        directory,
        options.port,
        LOGVEC_S3_ENDPOINTS=f"http://127.0.0.1:{options.port + 2}",
    )
    start_store_proxy(options.port + 2, options.port, deny_manifest)
    client = cluster.start_server(
        "--flush-age=1s", "--purge-age=10s", "--deletion-delay=1s"
    )
    denied_keys.append(create_backup())
    path = client.create_collection("memories")
    client.require_success(
        "POST",
        path + "/add",
        {"ids": ["a"], "embeddings": [[1, 2]], "documents": [DOCUMENT]},
    )
    client.wait_until_indexed(path)
    second_key = create_backup()
    client.require_success("DELETE", f"{DATABASE_PATH}/collections/memories")
    require(cluster.find_objects(DOCUMENT), "an object has the document")
    for key in (*denied_keys, second_key):
        backup_id = int(key.rsplit("/", 1)[1][:16], 16)
        print(cluster.run_command("backup", "delete", str(backup_id)))
    is_purged = bool(
        wait_until(lambda: not cluster.find_objects(DOCUMENT), TIMEOUT_SECONDS, 0.5)
    )
    return (
        not is_purged,
        f"expected the purge within {TIMEOUT_SECONDS} s at --purge-age=10s; is_purged={is_purged}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
