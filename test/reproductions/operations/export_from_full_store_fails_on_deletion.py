"""Deleting a collection fails its running export while the object store refuses writes.

Trigger: a proxy answers 507 to PUTs, so the log has 100 MB of the collection. The export is
paused at its first page, and the collection is deleted. --control deletes nothing.
"""

import argparse
import re
import signal
import time

from harness.client import DATABASE_PATH, PERMANENT_HEADERS
from harness.conditions import wait_until
from harness.manual_cluster import ManualCluster
from harness.processes import Process
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy

RECORD_COUNT, BATCH_SIZE, PAGE_BYTES = 100, 4, 32 << 20


def refuse_writes(request: StoreRequest) -> StoreResponse:
    if request.command == "PUT" and re.search("/(segments|checkpoints)/", request.path):
        return 507, [], b"<Error><Code>XMinioStorageFull</Code></Error>"
    return request.forward_to_store()


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(
        directory,
        options.port,
        LOGVEC_S3_ENDPOINTS=f"http://127.0.0.1:{options.port + 2}",
        TMPDIR=directory,
    )
    start_store_proxy(options.port + 2, options.port, refuse_writes)
    client = cluster.start_server("--wal-bytes=1GiB")
    path = client.create_collection("notes")
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        body = {
            "ids": [str(start + index) for index in range(BATCH_SIZE)],
            "embeddings": [[1]] * BATCH_SIZE,
            "documents": ["x" * 1_000_000] * BATCH_SIZE,
        }
        client.require_success("POST", path + "/upsert", body)
    arguments = [
        cluster.binary,
        "export",
        directory + "/notes.jsonl",
        "--collection=notes",
        "--timeout=60s",
    ]
    export = Process(
        "export", arguments, directory + "/export.log", cluster.environment
    ).start()
    wait_until(
        lambda: not export.is_running() or export.read_anonymous_bytes() > PAGE_BYTES,
        60,
        0.001,
    )
    export.send_signal(signal.SIGSTOP)
    if not options.control:
        client.require_success(
            "DELETE", f"{DATABASE_PATH}/collections/notes", headers=PERMANENT_HEADERS
        )
    time.sleep(0.5)
    export.send_signal(signal.SIGCONT)
    status = export.wait_for_exit(120)
    return (
        f"Exported {RECORD_COUNT} " not in export.read_log(),
        f"expected {RECORD_COUNT} exported records; got status={status}: {export.read_last_line()}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
