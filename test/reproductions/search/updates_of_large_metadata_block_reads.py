"""After small updates of records with large metadata, every read of the collection fails.

Trigger: 3,000 records with 20 KB of metadata each, a disk cache of 16 MiB, and 60 updates of one
key in 50 records. --control updates the same 50 records each time.
"""

import collections
import time

from stress_support import Cluster, HarnessError, run_main, send_request, wait_until

ROW_COUNT, METADATA_BYTES, BATCH_SIZE, TIMEOUT_SECONDS = 3000, 20_000, 50, 30


def run_scenario(arguments):
    flags = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --query-cache-bytes 1GiB --disk-cache-bytes 16MiB --wal-bytes 1GiB --deletion-delay 5s"
    with Cluster(
        arguments.port, [*flags.split(), "--object-latency", "none"]
    ) as cluster:
        path, ids = (
            cluster.create_collection("records"),
            list(map(str, range(ROW_COUNT))),
        )
        cluster.call_or_fail(
            "POST",
            path + "/add",
            {
                "ids": ids,
                "embeddings": [[1.0, 2.0]] * ROW_COUNT,
                "metadatas": [{"text": "d" * METADATA_BYTES}] * ROW_COUNT,
            },
        )
        if not wait_until(lambda: cluster.get_backlog(path) == 0, 150):
            raise HarnessError("num_unindexed_ops is not 0 after 150 s")
        cluster.call_or_fail("GET", path + "/count")
        for start in range(0, ROW_COUNT, BATCH_SIZE):
            start = 0 if arguments.control else start
            cluster.call_or_fail(
                "POST",
                path + "/update",
                {
                    "ids": ids[start : start + BATCH_SIZE],
                    "metadatas": [{"is_read": True}] * BATCH_SIZE,
                },
            )
        status_counts, replies, start_time = collections.Counter(), [], time.monotonic()

        def is_count_answered():
            status, reply = send_request(cluster.endpoints[0], "GET", path + "/count")
            status_counts[status] += 1
            replies.append(reply)
            return status == 200 and reply == ROW_COUNT

        is_answered = wait_until(is_count_answered, TIMEOUT_SECONDS, 1)
        return (
            not is_answered,
            f"expected count={ROW_COUNT} within {TIMEOUT_SECONDS} s; got {dict(status_counts)} in {time.monotonic() - start_time:.0f} s, last reply: {replies[-1]}",
        )


if __name__ == "__main__":
    run_main(run_scenario)
