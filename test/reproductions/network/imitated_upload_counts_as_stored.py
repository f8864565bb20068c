"""A flush is committed although only a front end of the object store has answered its upload.

Trigger: the front end answers each PUT of a segment with an empty 200 and an ETag, and does not forward it.
--control answers with 503.
"""

import argparse
import threading

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy

MARKER = "text-of-the-record"


def check_flush(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    has_dropped = threading.Event()

    def drop_segments(request: StoreRequest) -> StoreResponse:
        if request.command != "PUT" or "/segments/" not in request.path:
            return request.forward_to_store()
        has_dropped.set()
        return 503 if options.control else 200, [("ETag", '"0"')], b""

    cluster = ManualCluster(directory, options.port)
    start_store_proxy(options.port + 2, options.port, drop_segments)
    client = cluster.start_server(
        "--flush-age=1s", f"--s3-endpoints=http://127.0.0.1:{options.port + 2}"
    )
    path = client.create_collection("notes")
    client.require_success(
        "POST",
        path + "/add",
        {"ids": ["a"], "embeddings": [[1.0]], "documents": [MARKER]},
    )
    require(has_dropped.wait(60), "the upload of a segment")
    is_flushed = bool(wait_until(lambda: client.is_indexed(path), 10))
    is_stored = bool(cluster.find_objects(MARKER))
    return is_flushed and not is_stored, f"{is_flushed=}, {is_stored=}"


run_scenario(check_flush)
