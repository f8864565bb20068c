"""A query whose result has under 1 MB gets 413.

Trigger: a partitioned `ip` collection of 3,072 dimensions, and 250 query vectors with n_results=100 and only distances included.
One of the query vectors is zero, so its last distance is 1. No fault. --control has no zero vector.

Cause before the fix: searchPartitions (internal/query/scattersearch.go) repeats the search for all query vectors with IncludeVector if one list has lost
its precision. Those vectors count against max_result_bytes and the tenant's memory reservation.
"""

import argparse
import time

import numpy
from harness.client import encode_vectors
from harness.conditions import HarnessError, wait_until
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

ROW_COUNT, DIMENSION, QUERY_COUNT, RESULT_COUNT = 1500, 3072, 250, 100


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = "--no-restart --no-auth --log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 1s --query-cache-bytes 2GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB --partition-rows 1000 --large-collection-bytes 1MiB"
    with start_supervised_cluster(
        directory, options.port, flags, request_timeout=60
    ) as cluster:
        client = cluster.clients[0]
        path, vectors = (
            client.create_collection("records", space="ip"),
            numpy.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSION), "f4"),
        )
        client.require_success(
            "POST",
            path + "/add",
            {
                "ids": list(map(str, range(ROW_COUNT))),
                "embeddings": encode_vectors(vectors),
            },
        )

        def is_partitioned():
            client.send_request(
                "POST",
                path + "/query",
                {"query_embeddings": vectors[:1].tolist()},
            )
            return (
                client.is_indexed(path)
                and cluster.sum_metric("query", "logvec_query_scatters_total") > 0
            )

        if not wait_until(is_partitioned, 90, 0.5):
            raise HarnessError("the collection is not partitioned after 90 s")
        queries = vectors[:QUERY_COUNT].round(2).tolist()
        if not options.control:
            queries[0] = [0.0] * DIMENSION
        for _ in range(3):
            status, reply = client.send_request(
                "POST",
                path + "/query",
                {
                    "query_embeddings": queries,
                    "n_results": RESULT_COUNT,
                    "include": ["distances"],
                },
            )
            if status in (200, 413):
                break
            time.sleep(1)
        else:
            raise HarnessError(f"status={status} body={reply}")
        is_complete = (
            status == 200
            and list(map(len, reply["ids"])) == [RESULT_COUNT] * QUERY_COUNT
        )
        return (
            not is_complete,
            f"expected 200 with {QUERY_COUNT} lists of {RESULT_COUNT} rows; got status={status} {reply.get('message', '')}",
        )


if __name__ == "__main__":
    run_scenario(run_test)
