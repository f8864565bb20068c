"""A query with many vectors on a collection that exceeds the disk cache always reaches its deadline.

Trigger: no fault; 40,000 vectors of 768 dimensions, --disk-cache-bytes 32MiB, one request with many query vectors.
--control uses --disk-cache-bytes 512MiB.
"""

import time

import numpy
from query_support import Cluster, encode_vectors, run_script

ROW_COUNT, BATCH_SIZE, DIMENSION = 40000, 1000, 768
FLAGS = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --wal-bytes 512MiB --query-cache-bytes 1GiB"


def check_queries(arguments):
    with Cluster(
        arguments.port,
        *FLAGS.split(),
        "--disk-cache-bytes",
        "512MiB" if arguments.control else "32MiB",
    ) as cluster:
        client, statuses = cluster.client, []
        collection_id = client.create_collection("memories")
        for start_row in range(0, ROW_COUNT, BATCH_SIZE):
            ids = [str(row) for row in range(start_row, start_row + BATCH_SIZE)]
            client.require_success(
                collection_id,
                "add",
                {
                    "ids": ids,
                    "documents": [name * 100 for name in ids],
                    "embeddings": encode_vectors(
                        numpy.random.randn(BATCH_SIZE, DIMENSION)
                    ),
                },
            )
        client.wait_for_indexing(collection_id)
        for _ in range(6):  # The view replaces its memtables with the segments.
            client.require_success(collection_id, "count")
            time.sleep(1)
        for vector_count in (1, 20, 50, 100, 100):
            start_time = time.monotonic()
            status, reply = client.call_collection(
                collection_id,
                "query",
                {
                    "query_embeddings": numpy.random.randn(
                        vector_count, DIMENSION
                    ).tolist(),
                    "n_results": 10,
                },
            )
            print(
                f"vector_count={vector_count} status={status} duration={time.monotonic() - start_time:.1f}s {'' if status == 200 else reply}",
                flush=True,
            )
            statuses.append(status)
        return 200 not in statuses[-2:], f"statuses={statuses}"


if __name__ == "__main__":
    run_script(check_queries)
