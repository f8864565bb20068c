"""One unreadable commit record stops all deletions of objects on every log node that restarts.

Trigger: --case error answers GETs of one existing object below commits/ with 500. --case latency instead delays each
request of the log nodes by --latency-seconds. The log nodes then restart one at a time. --control omits the store fault.
"""

import contextlib
import pathlib
import secrets
import signal
import threading
import time

from network_support import Cluster, run_scenario, start_store_proxy, wait_until

PURGE_AGE_SECONDS = 10


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        shards=2,
        flush_age="1s",
        deletion_delay="1s",
        purge_age=f"{PURGE_AGE_SECONDS}s",
        backup_interval="0",
    )
    record_paths, unreadable_paths, fault_event = [], set(), threading.Event()

    def intercept_request(request, forward):
        path = request.path.split("?")[0]
        if request.command == "PUT" and "/commits/log-2/" in path:
            record_paths.append(path)
        if fault_event.is_set() and options.case == "latency":
            time.sleep(options.latency_seconds)
        elif (
            fault_event.is_set()
            and request.command == "GET"
            and path in unreadable_paths
        ):
            return 500, [], b"<Error><Code>InternalError</Code></Error>"
        return forward()

    def is_document_stored(document):
        for path in pathlib.Path(cluster.store.directory, "objects-v1").glob(
            "*segments*"
        ):
            with contextlib.suppress(FileNotFoundError):
                if document.encode() in path.read_bytes():
                    return True
        return False

    start_store_proxy(options.port + 90, cluster.store_port, intercept_request)
    direct_port, cluster.store_port = cluster.store_port, options.port + 90
    log_nodes = cluster.add_nodes("log", "log", 3)
    cluster.store_port = direct_port
    (gateway,) = cluster.add_nodes("query", "query", 1)
    cluster.add_nodes("compactor", "compactor", 1)
    collection_id, document = (
        gateway.create_collection("memories"),
        secrets.token_hex(16),
    )
    gateway.require_success(
        collection_id,
        "add",
        {
            "ids": ["a", "b"],
            "embeddings": [[1, 2]] * 2,
            "documents": [document, "kept"],
        },
    )
    gateway.wait_for_indexing(collection_id)
    wait_until(lambda: is_document_stored(document), 20, "a segment has the document")
    unreadable_paths.update(record_paths[-1:])
    if not options.control:
        fault_event.set()
    for node in log_nodes:
        node.stop_process(signal.SIGTERM)
        cluster.start_nodes([node])
    gateway.require_success(collection_id, "delete", {"ids": ["a"]})
    deletion_time = time.monotonic()
    is_purged = wait_until(
        lambda: not is_document_stored(document), options.timeout_seconds, interval=1
    )
    elapsed_seconds = time.monotonic() - deletion_time
    print(cluster.run_command("cluster", "status").stdout)
    print(
        *[
            line[:300]
            for line in log_nodes[0].read_log().splitlines()
            if "commit record" in line
        ][-2:],
        sep="\n",
    )
    return (
        not is_purged,
        f"is_purged={bool(is_purged)} after {elapsed_seconds:.0f}s with purge_age={PURGE_AGE_SECONDS}s; ready={[node.is_ready() for node in log_nodes]}",
    )


if __name__ == "__main__":
    run_scenario(run_test, case="error", latency_seconds=1.6, timeout_seconds=50)
