"""A flush of a collection above the disk cache holds the vectors of all updated rows in memory.

Trigger: one request updates the metadata of 12,000 records with 4,096 dimensions, and the
compactor has a disk cache of 32 MiB. --control updates 500 records.
"""

import signal

import numpy
from stress_support import (
    Cluster,
    HarnessError,
    MemoryMonitor,
    encode_vectors,
    run_main,
    send_request,
    wait_until,
)

RECORD_COUNT, DIMENSION, BATCH_SIZE = 12_000, 4096, 500


def run_scenario(arguments):
    flags = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 1GiB"
    with Cluster(
        arguments.port,
        [*flags.split(), "--deletion-delay", "1s", "--object-latency", "none"],
    ) as cluster:
        path, ids = (
            cluster.create_collection("records"),
            list(map(str, range(RECORD_COUNT))),
        )

        def write_records(route, body):
            if not wait_until(
                lambda: (
                    send_request(cluster.endpoints[0], "POST", path + route, body)[0]
                    == 200
                ),
                60,
            ):
                raise HarnessError(f"route={route} failed for 60 s")

        def flush_records(disk_cache_bytes):
            cluster.start_node(
                "compactor-0", [f"--disk-cache-bytes={disk_cache_bytes}"]
            )
            if not wait_until(lambda: cluster.get_backlog(path) == 0, 300):
                raise HarnessError("num_unindexed_ops is not 0 after 300 s")
            cluster.stop_node("compactor-0", signal.SIGTERM)

        cluster.stop_node("compactor-0", signal.SIGTERM)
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
        updated_ids = ids[:BATCH_SIZE] if arguments.control else ids
        write_records(
            "/update",
            {"ids": updated_ids, "metadatas": [{"is_read": True}] * len(updated_ids)},
        )
        monitor = MemoryMonitor(cluster)
        flush_records("32MiB")
        peak, limit = monitor.get_peak("compactor"), RECORD_COUNT * DIMENSION * 4 >> 20
        return (
            peak > limit,
            f"expected the compactor's RssAnon below the {limit} MiB of all vectors; got {peak} MiB",
        )


if __name__ == "__main__":
    run_main(run_scenario)
