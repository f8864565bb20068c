"""Deletes by filter block the collection's writes. Either of two cases shows the bug.

Logged filter: 1,100,000 records match, beside one writer of an unrelated record. --control matches
60,000, so its filter is not logged. The limit is relative to the time of one scan.

Patterns: DELETER_COUNT clients each delete one record per request by a $regex with the flag i, beside
a load of RECORD_RATE records per second. --control omits the flag, so the deletes share one lookup.
"""

import argparse
import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.conditions import require, wait_until
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

ROW_COUNT, CONTROL_MATCH_COUNT, BATCH_SIZE = 1_100_000, 60_000, 5000
DELETER_COUNT, DELETES_PER_CLIENT, RECORD_RATE = 128, 200, 30_000
DURATION_SECONDS, MAX_WRITE_SECONDS = 15, 2


def check_logged_filter(
    directory: str, options: argparse.Namespace
) -> tuple[object, str]:
    with start_supervised_cluster(
        directory,
        options.port,
        "--no-restart --query-cache-bytes 1GiB --wal-bytes 512MiB --disk-cache-bytes 512MiB --object-latency none --log-nodes 1 --compactors 1 --shards 1 --flush-age 2s",
    ) as cluster:
        path = cluster.clients[0].create_collection("memories")

        def upsert_records(body: dict) -> None:
            cluster.clients[0].post_until_accepted(path + "/upsert", body, 90, 0.02)

        for start_index in range(0, ROW_COUNT, BATCH_SIZE):
            suffix = (
                "c00ab"
                if options.control and start_index >= CONTROL_MATCH_COUNT
                else ""
            )
            upsert_records(
                {
                    "ids": [str(start_index + index) for index in range(BATCH_SIZE)],
                    "embeddings": [[index, 1] for index in range(BATCH_SIZE)],
                    "documents": ["ab" * 30 + suffix] * BATCH_SIZE,
                }
            )
        terms = [{"$not_contains": f"abababc{index:02d}ab"} for index in range(6)]

        def measure_scan() -> float:
            start_time = time.monotonic()
            body = {
                "where_document": {"$and": terms},
                "offset": ROW_COUNT - 1,
                "include": [],
            }
            cluster.clients[0].send_request("POST", path + "/get", body)
            return time.monotonic() - start_time

        require(
            wait_until(lambda: cluster.clients[0].is_indexed(path), 300, 0.02),
            "num_unindexed_ops is 0",
        )
        scan_seconds = min(measure_scan() for _ in range(3))
        is_finished, latencies = threading.Event(), []

        def write_records() -> None:
            while not is_finished.wait(0.005):
                start_time = time.monotonic()
                cluster.clients[1].send_request(
                    "POST",
                    path + "/upsert",
                    {
                        "ids": ["other"],
                        "embeddings": [[1, 0]],
                        "documents": ["abababc00ab"],
                    },
                )
                latencies.append(time.monotonic() - start_time)

        writer = threading.Thread(target=write_records, daemon=True)
        writer.start()
        result = cluster.clients[0].send_request(
            "POST", path + "/delete", {"where_document": {"$and": terms}}
        )
        is_finished.set()
        writer.join()
        return (
            max(latencies) > max(0.1, scan_seconds / 4),
            f"longest upsert {max(latencies):.3f} s beside a scan of {scan_seconds:.3f} s; delete={result}",
        )


def check_patterns(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    with start_supervised_cluster(
        directory,
        options.port + 100,
        "--no-restart --query-cache-bytes 1GiB --wal-bytes 512MiB --disk-cache-bytes 512MiB --log-nodes 1 --compactors 1 --shards 1 --query-nodes 1",
    ) as cluster:
        path = cluster.clients[0].create_collection("memories")

        def upsert_records(ids: list[str]) -> int:
            body = {"ids": ids, "embeddings": [[1, 0]] * len(ids), "documents": ids}
            return cluster.clients[0].send_request("POST", path + "/upsert", body)[0]

        job_ids = [
            f"job-{index:05d}" for index in range(DELETER_COUNT * DELETES_PER_CLIENT)
        ]
        require(
            wait_until(lambda: upsert_records(job_ids) == 200, 90, 0.02),
            "the upsert succeeds",
        )
        end_time = time.monotonic() + DURATION_SECONDS
        statuses: list[int] = []
        latencies: list[float] = []

        def delete_records(client_index: int) -> None:
            for job_id in job_ids[client_index::DELETER_COUNT]:
                if time.monotonic() > end_time:
                    return
                pattern = f"{job_id}$" if options.control else f"(?i){job_id}$"
                body = {"where_document": {"$regex": pattern}}
                statuses.append(
                    cluster.clients[0].send_request("POST", path + "/delete", body)[0]
                )

        with ThreadPoolExecutor(DELETER_COUNT) as executor:
            results = executor.map(delete_records, range(DELETER_COUNT))
            while (start_time := time.monotonic()) < end_time:
                ids = [f"{len(latencies)}-{index:032d}" for index in range(BATCH_SIZE)]
                statuses.append(upsert_records(ids))
                latencies.append(time.monotonic() - start_time)
                time.sleep(max(0, BATCH_SIZE / RECORD_RATE - latencies[-1]))
            list(results)
        return (
            max(latencies) > MAX_WRITE_SECONDS or set(statuses) != {200},
            f"longest upsert {max(latencies):.3f} s beside {DELETER_COUNT=}; statuses={dict(collections.Counter(statuses))}",
        )


def check_both_cases(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    results = [
        check_logged_filter(directory, options),
        check_patterns(directory, options),
    ]
    return (
        any(has_bug for has_bug, _ in results),
        " | ".join(f"{has_bug=}: {message}" for has_bug, message in results),
    )


if __name__ == "__main__":
    run_scenario(check_both_cases)
