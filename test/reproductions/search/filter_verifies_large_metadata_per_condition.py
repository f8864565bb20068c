"""A filter on eight large records uses 10 s of CPU and gets 429.

Trigger: eight indexed records with 15 MB of metadata each, and a get with an $and of 4,000 conditions. No fault. --control stores 15 KB each.

Cause before the fix: matchStoredValue (table/keycolumns.go) reads the metadata once per condition, and blockFile.getBytes verifies all its blocks
unless that happened within verificationLifetime=1 ms (segment/reverify.go). One pass over the rows takes longer, so no verification is shared.
"""

import argparse
import signal
import time

from harness.conditions import HarnessError, wait_until
from harness.node import start_nodes
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

ROW_COUNT, CONDITION_COUNT = 8, 4000


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = "--no-restart --no-auth --log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 1GiB"
    with start_supervised_cluster(
        directory, options.port, flags, request_timeout=60
    ) as cluster:
        client = cluster.clients[0]
        path = client.create_collection("records", space="l2")
        metadata = {
            "owner": "alice",
            **{
                f"text-{index}": "x" * (1000 if options.control else 1_000_000)
                for index in range(15)
            },
        }
        for index in range(ROW_COUNT):
            client.require_success(
                "POST",
                path + "/add",
                {"ids": [str(index)], "embeddings": [[1.0]], "metadatas": [metadata]},
            )
        if not wait_until(lambda: client.is_indexed(path), 120, 0.25):
            raise HarnessError("num_unindexed_ops is not 0 after 120 s")
        cluster.nodes["query-0"].stop(signal.SIGKILL, 30)
        start_nodes([cluster.nodes["query-0"]])
        client.require_success(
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
        status, reply = client.send_request("POST", path + "/get", body)
        if status not in (200, 429):
            raise HarnessError(f"status={status} body={reply}")
        return (
            status != 200 or len(reply["ids"]) != ROW_COUNT,
            f"expected {ROW_COUNT} IDs; got status={status} after {time.monotonic() - start_time:.2f} s: {str(reply)[:150]}",
        )


if __name__ == "__main__":
    run_scenario(run_test)
