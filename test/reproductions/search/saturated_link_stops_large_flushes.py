"""B64: on a saturated link to the object store, flushes above 2 MiB time out repeatedly.

Promise: accepted writes are flushed. Trigger: 5 collections of 2.2 MB, and a link of 300 KB/s that all connections of the compactor share.
The bug is present if the tails are not flushed within twice their transfer time plus 30 s, or not indexed within twice that timeout.
--control uses a link of 5 MB/s.
"""

import time

import numpy
from stress_support import Cluster, encode_vectors, run_main

DIMENSION = 1536


def run_scenario(arguments):
    bytes_per_second = 5e6 if arguments.control else 300e3
    row_count, collection_count = (
        360,
        5,
    )
    transfer_seconds = collection_count * row_count * DIMENSION * 4 / bytes_per_second
    flags = (
        "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 60 "
        "--flush-age 5s --query-cache-bytes 512MiB --disk-cache-bytes 256MiB --wal-bytes 256MiB"
    )
    with Cluster(arguments.port, flags.split()) as cluster:
        proxy = cluster.route_store_through_proxy(["compactor"], bytes_per_second)
        paths = [
            cluster.create_collection(f"medium-{index}")
            for index in range(collection_count)
        ]
        for path in paths:
            cluster.call_or_fail(
                "POST",
                path + "/add",
                {
                    "ids": [str(row) for row in range(row_count)],
                    "embeddings": encode_vectors(
                        numpy.random.rand(row_count, DIMENSION).astype("f4")
                    ),
                },
            )
        start_time, indexed_counts, flush_seconds = time.monotonic(), [0], None
        while indexed_counts[
            -1
        ] < collection_count and time.monotonic() - start_time < (
            2 if flush_seconds else 1
        ) * (2 * transfer_seconds + 30):
            time.sleep(5)
            indexed_counts.append(sum(cluster.get_backlog(path) == 0 for path in paths))
            tail_bytes = cluster.sum_metric("log", r"^logvec_shard_tail_bytes")
            if tail_bytes == 0 or indexed_counts[-1] == collection_count:
                flush_seconds = flush_seconds or round(time.monotonic() - start_time)
        return indexed_counts[-1] < collection_count, (
            f"indexed_count={indexed_counts[-1]} of {collection_count} after {time.monotonic() - start_time:.0f} s, flush_seconds={flush_seconds} "
            f"tail_megabytes={tail_bytes / 1e6:.0f} transfer_seconds={transfer_seconds:.0f} uploaded_megabytes={proxy.byte_counts['to_server'] / 1e6:.0f} "
            f"failure_count={len(cluster.list_job_failures())} indexed_counts={indexed_counts[3::3]}"
        )


run_main(run_scenario)
