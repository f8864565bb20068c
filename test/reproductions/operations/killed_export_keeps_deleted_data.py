"""An export that is killed during its download delays the purge of another collection.

Trigger: a proxy delays the export's GETs of segments, and the export gets SIGKILL.
--control sends SIGTERM.
"""

import signal
import threading
import time

from operations_support import (
    Cluster,
    Process,
    get_binary,
    require,
    run_scenario,
    start_store_proxy,
    wait_until,
)

DOCUMENT, TIMEOUT_SECONDS = "the deleted document", 25


def run_test(directory, options):
    download_started = threading.Event()

    def delay_download(request, forward):
        if "/segments/" in request.path:
            download_started.set()
            time.sleep(60)
        return forward()

    cluster = Cluster(directory, options.port, get_binary(), TMPDIR=directory)
    start_store_proxy(options.port + 2, options.port, delay_download)
    api = cluster.start_server(
        "--flush-age=1s", "--purge-age=10s", "--deletion-delay=1s"
    )
    for name, document in (("deleted", DOCUMENT), ("exported", "another document")):
        path = api.create_collection(name)
        api.call(
            "POST",
            path + "/add",
            {"ids": ["a"], "embeddings": [[1]], "documents": [document]},
        )
        api.wait_until_indexed(path)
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
    api.call("DELETE", "/collections/deleted")
    is_purged = bool(
        wait_until(lambda: not cluster.find_objects(DOCUMENT), TIMEOUT_SECONDS, 0.5)
    )
    return (
        not is_purged,
        f"expected the purge within {TIMEOUT_SECONDS} s at --purge-age=10s; is_purged={is_purged}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
