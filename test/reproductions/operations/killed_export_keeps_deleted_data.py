"""An export that is killed during its download delays the purge of another collection.

Trigger: a proxy delays the export's GETs of segments, and the export gets SIGKILL.
--control sends SIGTERM.
"""

import argparse
import signal
import threading
import time

from harness.client import DATABASE_PATH
from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.processes import Process
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy

DOCUMENT, TIMEOUT_SECONDS = "the deleted document", 25


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    download_started = threading.Event()

    def delay_download(request: StoreRequest) -> StoreResponse:
        if "/segments/" in request.path:
            download_started.set()
            time.sleep(60)
        return request.forward_to_store()

    cluster = ManualCluster(directory, options.port, TMPDIR=directory)
    start_store_proxy(options.port + 2, options.port, delay_download)
    client = cluster.start_server(
        "--flush-age=1s", "--purge-age=10s", "--deletion-delay=1s"
    )
    for name, document in (("deleted", DOCUMENT), ("exported", "another document")):
        path = client.create_collection(name)
        client.require_success(
            "POST",
            path + "/add",
            {"ids": ["a"], "embeddings": [[1]], "documents": [document]},
        )
        client.wait_until_indexed(path)
    require(cluster.find_objects(DOCUMENT), "an object has the document")
    arguments = [
        cluster.binary,
        "export",
        "-",
        "--collection=exported",
        f"--s3-endpoints=http://127.0.0.1:{options.port + 2}",
    ]
    export = Process(
        "export", arguments, directory + "/export.log", cluster.environment
    ).start()
    require(download_started.wait(60), "the download")
    export.stop(signal.SIGTERM if options.control else signal.SIGKILL)
    client.require_success("DELETE", f"{DATABASE_PATH}/collections/deleted")
    is_purged = bool(
        wait_until(lambda: not cluster.find_objects(DOCUMENT), TIMEOUT_SECONDS, 0.5)
    )
    return (
        not is_purged,
        f"expected the purge within {TIMEOUT_SECONDS} s at --purge-age=10s; is_purged={is_purged}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
