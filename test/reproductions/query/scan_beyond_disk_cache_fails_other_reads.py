"""Concurrent where_document scans that bypass the disk cache block or fail the collection's other reads, such as count.

Trigger: no fault; documents of 8 KB, --disk-cache-bytes 64MiB, clients that repeat a get with where_document.
--control sends no scans.
"""

import collections
import concurrent.futures
import random
import time

import numpy
from query_support import Cluster, encode_vectors, run_script

BATCH_SIZE, DIMENSION, MAX_READ_SECONDS = 1000, 8, 2
FLAGS = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --wal-bytes 512MiB --query-cache-bytes 1GiB --disk-cache-bytes 64MiB"


def check_reads(arguments):
    with Cluster(arguments.port, *FLAGS.split()) as cluster:
        client = cluster.client
        scanned_id, neighbor_id = (
            client.create_collection("documents"),
            client.create_collection("neighbor"),
        )
        for collection_id, row_count, document_bytes in (
            (scanned_id, arguments.row_count, 8000),
            (neighbor_id, 10000, 1000),
        ):
            for start_row in range(0, row_count, BATCH_SIZE):
                rows = range(start_row, start_row + BATCH_SIZE)
                client.require_success(
                    collection_id,
                    "add",
                    {
                        "ids": [str(row) for row in rows],
                        "embeddings": encode_vectors(
                            numpy.random.rand(BATCH_SIZE, DIMENSION)
                        ),
                        "documents": [
                            f"<{row}>" + random.randbytes(document_bytes // 2).hex()
                            for row in rows
                        ],
                    },
                )
            client.wait_for_indexing(collection_id)
        for _ in range(8):  # The views replace their memtables with the segments.
            client.require_success(scanned_id, "count")
            client.require_success(neighbor_id, "count")
            time.sleep(1)
        deadline = time.monotonic() + 25

        def repeat_read(label, collection_id, operation, body, start_delay=0):
            statuses, durations, last_error = collections.Counter(), [], None
            time.sleep(start_delay)
            while (start_time := time.monotonic()) < deadline:
                status, reply = client.call_collection(collection_id, operation, body)
                statuses[status] += 1
                durations.append(time.monotonic() - start_time)
                last_error = last_error if status == 200 else reply
                time.sleep(0.02)
            print(
                f"{label}: statuses={dict(statuses)} median={numpy.median(durations):.3f}s max={max(durations):.3f}s last_error={last_error}",
                flush=True,
            )
            slow_count = sum(duration > MAX_READ_SECONDS for duration in durations)
            return len(durations) - statuses[200] + slow_count

        search = {"query_embeddings": [[0.5] * DIMENSION], "n_results": 3}
        with concurrent.futures.ThreadPoolExecutor(32) as executor:
            for index in range(0 if arguments.control else arguments.scanner_count):
                executor.submit(
                    repeat_read,
                    "scan",
                    scanned_id,
                    "get",
                    {"where_document": {"$contains": "<7777>"}, "include": []},
                    index * 0.7,
                )
            reads = [
                executor.submit(repeat_read, *read)
                for read in (
                    ("count", scanned_id, "count", None),
                    ("query", scanned_id, "query", search),
                    ("neighbor query", neighbor_id, "query", search),
                )
            ]
        failure_count = sum(read.result() for read in reads)
        return (
            failure_count > 0,
            f"failure_count={failure_count} (errors, or over {MAX_READ_SECONDS} s) for reads without a filter",
        )


def add_arguments(parser):
    parser.add_argument("--row-count", type=int, default=50000)
    parser.add_argument("--scanner-count", type=int, default=3)


if __name__ == "__main__":
    run_script(check_reads, add_arguments)
