"""API-24, API-25, REC-8 (regression from the fix of A21): a filter on eight large records uses 10 s of CPU and gets 429. e462288 needs about 0.1 s.

Trigger: eight indexed records with 15 MB of metadata each, and a get with an $and of 4,000 conditions. No fault. --control stores 15 KB each.

Cause before the fix: matchStoredValue (table/keycolumns.go) reads the metadata once per condition, and blockFile.getBytes verifies all its blocks
unless that happened within verificationLifetime=1 ms (segment/reverify.go). One pass over the rows takes longer, so no verification is shared.
"""

import time

from stress_support import Cluster, HarnessError, run_main, send_request, wait_until

ROW_COUNT, CONDITION_COUNT = 8, 4000


def run_scenario(arguments):
    flags = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 1GiB"
    with Cluster(arguments.port, flags.split()) as cluster:
        path = cluster.create_collection("records")
        metadata = {
            "owner": "alice",
            **{
                f"text-{index}": "x" * (1000 if arguments.control else 1_000_000)
                for index in range(15)
            },
        }
        for index in range(ROW_COUNT):
            cluster.call_or_fail(
                "POST",
                path + "/add",
                {"ids": [str(index)], "embeddings": [[1.0]], "metadatas": [metadata]},
            )
        if not wait_until(lambda: cluster.get_backlog(path) == 0, 120):
            raise HarnessError("num_unindexed_ops is not 0 after 120 s")
        cluster.stop_node("query-0")
        cluster.start_node("query-0")
        cluster.call_or_fail(
            "POST", path + "/get", {"include": [], "where": {"owner": "alice"}}
        )
        body = {
            "include": [],
            "where": {
                "$and": [
                    {"owner": {"$ne": str(index)}} for index in range(CONDITION_COUNT)
                ]
            },
        }
        start_time = time.monotonic()
        status, reply = send_request(cluster.endpoints[0], "POST", path + "/get", body)
        if status not in (200, 429):
            raise HarnessError(f"status={status} body={reply}")
        return (
            status != 200 or len(reply["ids"]) != ROW_COUNT,
            f"expected {ROW_COUNT} IDs; got status={status} after {time.monotonic() - start_time:.2f} s: {str(reply)[:150]}",
        )


if __name__ == "__main__":
    run_main(run_scenario)
