"""After one short store outage, the upload limit stays at 2 on slow connections, and writes are refused.

Promises: AVL-11, OPS-20. Trigger: each PUT runs at 1 MB/s at any concurrency, and PUTs that start in one interval of 12 s get no reply.
Clients write 7 MB/s. --control omits the outage.
"""

import collections
import threading
import time

import numpy
from network_support import Cluster, encode_vectors, run_scenario, start_store_proxy

COLLECTION_COUNT, BATCH_LENGTH, DIMENSION, WRITE_INTERVAL_SECONDS = 12, 100, 1536, 1
CONNECTION_BYTES_PER_SECOND, DURATION_SECONDS, MAX_TAIL_AGE_SECONDS = 1e6, 130, 60


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        shards=4,
        flush_age="10s",
        backup_interval="0",
        processors=4,
        wal_bytes="640MiB",
    )
    active_uploads, concurrency_samples, status_counts = (
        set(),
        [],
        collections.Counter(),
    )

    def intercept_request(request, forward):
        if request.command == "PUT" and "/segments/" in request.path:
            if not options.control and 10 < time.monotonic() - start_time < 22:
                time.sleep(25)
                return None
            active_uploads.add(request)
            concurrency_samples.append(len(active_uploads))
            time.sleep(len(request.body) / CONNECTION_BYTES_PER_SECOND)
            active_uploads.discard(request)
        return forward()

    log_nodes = cluster.add_nodes("log", "log", 3)
    gateway = cluster.add_nodes("query", "query", 1)[0]
    start_store_proxy(options.port + 90, cluster.store_port, intercept_request)
    cluster.store_port = options.port + 90
    cluster.add_nodes("compactor", "compactor", 1)
    collection_ids = [
        gateway.create_collection(f"collection-{index}")
        for index in range(COLLECTION_COUNT)
    ]
    vectors, start_time = (
        encode_vectors(
            numpy.random.default_rng(1).standard_normal((BATCH_LENGTH, DIMENSION))
        ),
        time.monotonic(),
    )

    def write_records(collection_index):
        time.sleep(collection_index * WRITE_INTERVAL_SECONDS / COLLECTION_COUNT)
        while (send_time := time.monotonic()) < start_time + DURATION_SECONDS:
            body = {
                "ids": [f"{send_time}-{index}" for index in range(BATCH_LENGTH)],
                "embeddings": vectors,
            }
            status_counts[
                gateway.call_collection(collection_ids[collection_index], "add", body)[
                    0
                ]
            ] += 1
            time.sleep(max(0, send_time + WRITE_INTERVAL_SECONDS - time.monotonic()))

    threads, max_tail_age = (
        [
            threading.Thread(target=write_records, args=(index,))
            for index in range(COLLECTION_COUNT)
        ],
        0,
    )
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        time.sleep(2)
        max_tail_age = max(
            [
                max_tail_age,
                *(
                    age
                    for node in log_nodes
                    for age in node.read_metrics("logvec_shard_oldest_tail_seconds")
                ),
            ]
        )
    return max_tail_age > MAX_TAIL_AGE_SECONDS, (
        f"expected no record to wait more than {MAX_TAIL_AGE_SECONDS} s with --flush-age 10s; got max_tail_age={max_tail_age:.0f}s "
        f"status_counts={dict(status_counts)} final_upload_concurrency={concurrency_samples[-5:]}"
    )


if __name__ == "__main__":
    run_scenario(run_test)
