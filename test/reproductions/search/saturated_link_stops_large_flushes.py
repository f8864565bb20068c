"""On a saturated link to the object store, flushes above 2 MiB time out repeatedly.

Promise: accepted writes are flushed. Trigger: 5 collections of 2.2 MB, and a link of 300 KB/s that all connections of the compactor share.
The bug is present if the tails are not flushed within twice their transfer time plus 30 s, or not indexed within twice that timeout.
--control uses a link of 5 MB/s.
"""

import argparse
import time

import numpy
from harness.client import encode_vectors
from harness.node import start_nodes
from harness.runner import run_scenario
from harness.supervised_cluster import parse_port, start_supervised_cluster
from harness.tcp_proxy import start_shared_link_proxy

DIMENSION = 1536


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    bytes_per_second = 5e6 if options.control else 300e3
    row_count, collection_count = (
        360,
        5,
    )
    transfer_seconds = collection_count * row_count * DIMENSION * 4 / bytes_per_second
    flags = (
        "--no-restart --no-auth --log-nodes 1 --query-nodes 1 --compactors 1 --shards 60 "
        "--flush-age 5s --query-cache-bytes 512MiB --disk-cache-bytes 256MiB --wal-bytes 256MiB"
    )
    with start_supervised_cluster(
        directory, options.port, flags, request_timeout=60
    ) as cluster:
        client = cluster.clients[0]
        endpoint, proxy_port = (
            cluster.description["object_store_endpoints"][0],
            options.port + 170,
        )
        uploads = start_shared_link_proxy(
            proxy_port, parse_port(endpoint), bytes_per_second
        )
        (compactor,) = cluster.list_nodes("compactor")
        compactor.stop(timeout=30)
        compactor.arguments = [
            flag.replace(endpoint, f"http://127.0.0.1:{proxy_port}")
            for flag in compactor.arguments
        ]
        start_nodes([compactor])
        paths = [
            client.create_collection(f"medium-{index}", space="l2")
            for index in range(collection_count)
        ]
        for path in paths:
            client.require_success(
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
            indexed_counts.append(sum(client.is_indexed(path) for path in paths))
            tail_bytes = cluster.sum_metric("log", r"^logvec_shard_tail_bytes")
            if tail_bytes == 0 or indexed_counts[-1] == collection_count:
                flush_seconds = flush_seconds or round(time.monotonic() - start_time)
        return indexed_counts[-1] < collection_count, (
            f"indexed_count={indexed_counts[-1]} of {collection_count} after {time.monotonic() - start_time:.0f} s, flush_seconds={flush_seconds} "
            f"tail_megabytes={tail_bytes / 1e6:.0f} transfer_seconds={transfer_seconds:.0f} uploaded_megabytes={uploads.byte_count.value / 1e6:.0f} "
            f"failure_count={len(compactor.find_log_lines('job failed'))} indexed_counts={indexed_counts[3::3]}"
        )


if __name__ == "__main__":
    run_scenario(run_test)
