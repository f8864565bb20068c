"""A delete by filter with more than 1,048,576 matches blocks writes while it counts them.

Trigger: 1,100,000 records match, beside one writer of an unrelated record. --control matches
60,000, so its filter is not logged. The limit is relative to the time of one scan.
"""

import threading
import time

from cluster_support import Cluster, run_scenario, wait_until

ROW_COUNT, CONTROL_MATCH_COUNT, BATCH_SIZE = 1_100_000, 60_000, 5000


def check_logged_filter(port: int, is_control: bool) -> tuple[bool, str]:
    with Cluster(
        port,
        "--query-cache-bytes 1GiB --wal-bytes 512MiB --disk-cache-bytes 512MiB --object-latency none --log-nodes 1 --compactors 1 --shards 1 --flush-age 2s",
    ) as cluster:
        path = cluster.create_collection("memories")

        def upsert_records(body: dict) -> None:
            wait_until(
                lambda: (
                    cluster.send_request(0, "POST", path + "/upsert", body)[0] == 200
                ),
                "the upsert succeeds",
            )

        for start_index in range(0, ROW_COUNT, BATCH_SIZE):
            suffix = (
                "c00ab" if is_control and start_index >= CONTROL_MATCH_COUNT else ""
            )
            upsert_records(
                {
                    "ids": [str(start_index + index) for index in range(BATCH_SIZE)],
                    "embeddings": [[index, 1] for index in range(BATCH_SIZE)],
                    "documents": ["ab" * 30 + suffix] * BATCH_SIZE,
                }
            )
        terms = [{"$not_contains": f"abababc{index:02d}ab"} for index in range(6)]

        def is_indexed() -> bool:
            status, reply = cluster.send_request(0, "GET", path + "/indexing_status")
            return status == 200 and reply["num_unindexed_ops"] == 0

        def measure_scan() -> float:
            start_time = time.monotonic()
            body = {
                "where_document": {"$and": terms},
                "offset": ROW_COUNT - 1,
                "include": [],
            }
            cluster.send_request(0, "POST", path + "/get", body)
            return time.monotonic() - start_time

        wait_until(is_indexed, "num_unindexed_ops is 0", 300)
        scan_seconds = min(measure_scan() for _ in range(3))
        is_finished, latencies = threading.Event(), []

        def write_records() -> None:
            while not is_finished.wait(0.005):
                start_time = time.monotonic()
                cluster.send_request(
                    1,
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
        result = cluster.send_request(
            0, "POST", path + "/delete", {"where_document": {"$and": terms}}
        )
        is_finished.set()
        writer.join()
        return (
            max(latencies) > max(0.1, scan_seconds / 4),
            f"longest upsert {max(latencies):.3f} s beside a scan of {scan_seconds:.3f} s; delete={result}",
        )


if __name__ == "__main__":
    run_scenario(__doc__, check_logged_filter)
