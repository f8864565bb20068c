"""The buffers of a flush of a collection above the disk cache take more memory than the vectors of all updated rows.

Trigger: one request updates the metadata of 8,000 records with 4,096 dimensions, and the
compactor has a disk cache of 32 MiB. --control updates 500 records.
"""

import argparse
import signal
import time

import numpy
from harness.client import encode_vectors
from harness.conditions import HarnessError, wait_until
from harness.node import Node
from harness.processes import start_thread
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

RECORD_COUNT, DIMENSION, BATCH_SIZE = 8_000, 4096, 500


def sample_memory(node: Node, sizes: list[int]) -> None:
    """Appends the node's RssAnon to sizes. Like an OOM killer, it kills the node above 8 GiB."""
    while True:
        sizes.append(node.read_anonymous_bytes())
        if sizes[-1] > 8 << 30:
            node.send_signal(signal.SIGKILL)
        time.sleep(0.05)


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = "--no-restart --no-auth --log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 1GiB --deletion-delay 1s --object-latency none"
    with start_supervised_cluster(
        directory, options.port, flags, request_timeout=60
    ) as cluster:
        client = cluster.clients[0]
        path, ids = (
            client.create_collection("records", space="l2"),
            list(map(str, range(RECORD_COUNT))),
        )

        compactor = cluster.nodes["compactor-0"]

        def write_records(route, body):
            client.post_until_accepted(path + route, body, 60, 0.25)

        def flush_records(disk_cache_bytes):
            compactor.start(f"--disk-cache-bytes={disk_cache_bytes}").wait_until_ready()
            if not wait_until(lambda: client.is_indexed(path), 300, 0.25):
                raise HarnessError("num_unindexed_ops is not 0 after 300 s")
            compactor.stop(timeout=30)

        compactor.stop(timeout=30)
        generator = numpy.random.default_rng(1)
        for start in range(0, RECORD_COUNT, BATCH_SIZE):
            vectors = generator.standard_normal((BATCH_SIZE, DIMENSION), "f4")
            write_records(
                "/upsert",
                {
                    "ids": ids[start : start + BATCH_SIZE],
                    "embeddings": encode_vectors(vectors),
                },
            )
        flush_records("1GiB")
        updated_ids = ids[:BATCH_SIZE] if options.control else ids
        write_records(
            "/update",
            {"ids": updated_ids, "metadatas": [{"is_read": True}] * len(updated_ids)},
        )
        sizes = [0]
        start_thread(sample_memory, compactor, sizes)
        flush_records("32MiB")
        peak, limit = max(sizes) >> 20, RECORD_COUNT * DIMENSION * 4 >> 20
        return (
            peak > limit,
            f"expected the compactor's RssAnon below the {limit} MiB of all vectors; got {peak} MiB",
        )


if __name__ == "__main__":
    run_scenario(run_test)
