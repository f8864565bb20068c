"""Deleting a collection fails its running export while the object store refuses writes.

Trigger: a proxy answers 507 to PUTs, so the log has 100 MB of the collection. The export is
paused at its first page, and the collection is deleted. --control deletes nothing.
"""

import re
import signal
import time
from pathlib import Path

from operations_support import (
    Cluster,
    Process,
    get_binary,
    run_scenario,
    start_store_proxy,
    wait_until,
)

RECORD_COUNT, BATCH_SIZE, PAGE_BYTES = 100, 4, 32 << 20


def read_anonymous_bytes(process_id):
    match = re.search(
        r"RssAnon:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text()
    )
    return int(match[1]) << 10 if match else 0


def refuse_writes(request, forward):
    if request.command == "PUT" and re.search("/(segments|checkpoints)/", request.path):
        return 507, [], b"<Error><Code>XMinioStorageFull</Code></Error>"
    return forward()


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        get_binary(),
        LOGVEC_S3_ENDPOINTS=f"http://127.0.0.1:{options.port + 2}",
        TMPDIR=directory,
    )
    start_store_proxy(options.port + 2, options.port, refuse_writes)
    api = cluster.start_server("--wal-bytes=1GiB")
    path = api.create_collection("notes")
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        body = {
            "ids": [str(start + index) for index in range(BATCH_SIZE)],
            "embeddings": [[1]] * BATCH_SIZE,
            "documents": ["x" * 1_000_000] * BATCH_SIZE,
        }
        api.call("POST", path + "/upsert", body)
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
        lambda: (
            not export.is_running()
            or read_anonymous_bytes(export.process.pid) > PAGE_BYTES
        ),
        60,
        0.001,
    )
    export.process.send_signal(signal.SIGSTOP)
    if not options.control:
        api.call("DELETE", "/collections/notes", is_permanent=True)
    time.sleep(0.5)
    export.process.send_signal(signal.SIGCONT)
    status = export.process.wait(120)
    return (
        f"Exported {RECORD_COUNT} " not in export.read_log(),
        f"expected {RECORD_COUNT} exported records; got status={status}: {export.read_last_line()}",
    )


if __name__ == "__main__":
    run_scenario(run_test)
