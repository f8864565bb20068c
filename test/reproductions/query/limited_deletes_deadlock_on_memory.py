"""Deletes with a large limit keep the memory of every result, and deadlock.

DELETER_COUNT clients delete with {"where": {"kind": "job"}, "limit": 100}, beside one client that adds RECORD_RATE matching records per second.
Another tenant upserts 2 MB. The bug shows if the query node uses no CPU time for seconds while requests wait for memory,
or if the reservations exceed MAX_RESERVED_MEBIBYTES.
--control adds records that do not match.
"""

import collections
import http.client
import json
import os
import re
import threading
import time
from pathlib import Path

import numpy
from query_support import COLLECTIONS_PATH, Cluster, run_script

DELETER_COUNT, RECORD_RATE = 200, 20_000
ID_BYTES, DURATION_SECONDS, SAMPLE_SECONDS, MAX_IDLE_SECONDS = 200, 20, 0.5, 3
BATCH_SIZE = 10_000
MAX_RESERVED_MEBIBYTES = 850  # The share of 512 MiB, two requests of this load, and the other tenant stay below it.
FLAGS = "--log-nodes 1 --compactors 1 --shards 1 --query-nodes 1 --wal-bytes 512MiB --query-cache-bytes 3GiB --disk-cache-bytes 256MiB"


def read_cpu_seconds(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_promise(arguments):
    with Cluster(arguments.port, *FLAGS.split()) as cluster:
        client, node = cluster.client, cluster.list_nodes("query")[0]
        collection_id = client.create_collection("memories")
        client.require_success(
            collection_id,
            "add",
            {
                "ids": list(map(str, range(5000))),
                "embeddings": [[1, 0]] * 5000,
                "metadatas": [{"kind": "job"}] * 5000,
                "documents": ["job"] * 5000,
            },
        )
        client.send_request("POST", "/api/v2/tenants", {"name": "other"})
        client.send_request("POST", "/api/v2/tenants/other/databases", {"name": "main"})
        other_path = "/api/v2/tenants/other/databases/main/collections"
        other_path += (
            "/" + client.send_request("POST", other_path, {"name": "other"})[1]["id"]
        )
        path, durations, is_finished = (
            f"{COLLECTIONS_PATH}/{collection_id}",
            collections.defaultdict(list),
            threading.Event(),
        )

        def send_timed_request(label, path, body):
            connection, start_time = (
                http.client.HTTPConnection(
                    client.endpoints[0].split("//")[-1], timeout=40
                ),
                time.monotonic(),
            )
            try:
                connection.request(
                    "POST",
                    path,
                    body,
                    {"x-chroma-token": client.key, "content-type": "application/json"},
                )
                response = connection.getresponse()
                result = json.loads(response.read())
                status, message = response.status, result.get("message", "")
            except (OSError, http.client.HTTPException) as error:
                status, message = 0, type(error).__name__
            connection.close()
            durations[
                label, status, re.sub(r"[0-9a-f-]{36}|\d+", "N", message)[:90]
            ].append(time.monotonic() - start_time)

        def run_deleter():
            for _ in range(1000):
                send_timed_request(
                    "delete",
                    path + "/delete",
                    json.dumps({"where": {"kind": "job"}, "limit": 100}).encode(),
                )
                if is_finished.wait(0.05):
                    return

        def run_loader():
            columns = {
                "documents": ["job"] * BATCH_SIZE,
                "embeddings": numpy.random.rand(BATCH_SIZE, 2).round(3).tolist(),
                "metadatas": [{"kind": "note" if arguments.control else "job"}]
                * BATCH_SIZE,
            }
            for batch_index in range(1000):
                start_time = time.monotonic()
                ids = [
                    f"{batch_index}-{index}".zfill(ID_BYTES)
                    for index in range(BATCH_SIZE)
                ]
                send_timed_request(
                    "load",
                    path + "/upsert",
                    json.dumps({"ids": ids, **columns}).encode(),
                )
                if is_finished.wait(
                    BATCH_SIZE / RECORD_RATE - (time.monotonic() - start_time)
                ):
                    return

        def run_other_tenant():
            body = json.dumps(
                {
                    "ids": list(map(str, range(64))),
                    "embeddings": numpy.random.rand(64, 1536).tolist(),
                }
            ).encode()
            for _ in range(1000):
                send_timed_request("other_tenant", other_path + "/upsert", body)
                if is_finished.wait(0.2):
                    return

        threads = [
            threading.Thread(target=target)
            for target in [run_loader, run_other_tenant] + [run_deleter] * DELETER_COUNT
        ]
        for thread in threads:
            thread.start()
        idle_seconds, max_reserved_mebibytes = 0, 0
        try:
            for _ in range(int(DURATION_SECONDS / SAMPLE_SECONDS)):
                initial_cpu_seconds = read_cpu_seconds(node)
                time.sleep(SAMPLE_SECONDS)
                is_idle = (
                    read_cpu_seconds(node) - initial_cpu_seconds < 0.1 * SAMPLE_SECONDS
                )
                metrics = cluster.read_metrics(node)
                max_reserved_mebibytes = max(
                    max_reserved_mebibytes,
                    int(metrics["logvec_http_in_flight_bytes"]) >> 20,
                )
                if (
                    is_idle
                    and metrics['logvec_scheduler_waiting_requests{resource="memory"}']
                ):
                    idle_seconds += SAMPLE_SECONDS
        finally:
            is_finished.set()
            for thread in threads:
                thread.join()
        for key, values in sorted(durations.items()):
            print(
                f"{key} count={len(values)} median={numpy.median(values):.2f}s maximum={max(values):.2f}s"
            )
        error_count = sum(
            len(values) for key, values in durations.items() if key[1] != 200
        )
        return (
            idle_seconds > MAX_IDLE_SECONDS
            or max_reserved_mebibytes > MAX_RESERVED_MEBIBYTES,
            f"{idle_seconds=} with memory waiters, {error_count=}, {max_reserved_mebibytes=}",
        )


if __name__ == "__main__":
    run_script(check_promise)
