"""A delete by filter that lists many IDs never commits beside a writer of an unrelated record, and gets 503 or 429 after 10 s.

--control leaves the writer out.
Cause before the fix: buildBatchOrRelease (internal/query/deletion/coordinator.go) ends the reservation whenever buildBatch takes over 20 ms,
also if it only encodes IDs. Each attempt takes as long, so each is fenced by the next write.
"""

import argparse
import os
import threading
import time

from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

LIMIT = int(os.environ.get("DELETE_LIMIT", 900_000))  # noqa: PLW1508
DELETE_COUNT = 1
BATCH_SIZE = 5000


def check_large_delete(
    directory: str, options: argparse.Namespace
) -> tuple[object, str]:
    with start_supervised_cluster(
        directory,
        options.port,
        "--no-restart --query-cache-bytes 2GiB --wal-bytes 512MiB --disk-cache-bytes 512MiB --object-latency none",
    ) as cluster:
        path = cluster.clients[0].create_collection("memories")
        for start_index in range(0, DELETE_COUNT * LIMIT, BATCH_SIZE):
            cluster.clients[0].require_success(
                "POST",
                path + "/add",
                {
                    "ids": [
                        f"{index:036d}"
                        for index in range(start_index, start_index + BATCH_SIZE)
                    ],
                    "embeddings": [[index % 997, 1] for index in range(BATCH_SIZE)],
                    "metadatas": [{"expired": True}] * BATCH_SIZE,
                },
            )
        cluster.clients[0].require_success(
            "POST", path + "/get", {"where": {"expired": False}}
        )
        is_finished, latencies = threading.Event(), [0.0]

        def write_records() -> None:
            while not options.control and not is_finished.wait(0.05):
                start_time = time.monotonic()
                cluster.clients[1].send_request(
                    "POST",
                    path + "/upsert",
                    {"ids": ["other"], "embeddings": [[1, 0]]},
                )
                latencies.append(time.monotonic() - start_time)

        threading.Thread(target=write_records, daemon=True).start()
        statuses = []
        for _ in range(DELETE_COUNT):
            start_time = time.monotonic()
            status, response = cluster.clients[0].send_request(
                "POST",
                path + "/delete",
                {"where": {"expired": True}, "limit": LIMIT},
            )
            print(
                f"status={status} after {time.monotonic() - start_time:.2f} s: {response}"
            )
            statuses.append(status)
        is_finished.set()
        return (
            set(statuses) != {200},
            f"deletes with limit={LIMIT} have statuses={statuses}, expected 200; longest upsert {max(latencies):.2f} s",
        )


if __name__ == "__main__":
    run_scenario(check_large_delete)
