"""Two flushes whose uploads time out keep small collections unflushed, although their own uploads take 1 s. Regression against e462288.

Promises: OPS-20, ISO-1. Trigger: one compactor, --flush-age 5s, and each PUT runs at 300 KB/s at any concurrency. Two collections get
12 MB each, and 25 others get 300 KB each. --control omits the two large writes. See FINDS.md for the cause.
"""

import time

import numpy
from network_support import *


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        shards=8,
        flush_age="5s",
        backup_interval="0",
        processors=4,
    )
    start_time = time.monotonic()

    def intercept_request(request, forward):
        if request.command == "PUT" and "/segments/" in request.path:
            if options.verbose:
                print(
                    f"elapsed={time.monotonic() - start_time:.1f} PUT {request.path} bytes={len(request.body)}"
                )
            time.sleep(len(request.body) / options.rate)
        return forward()

    cluster.add_nodes("log", "log", 3)
    gateway = cluster.add_nodes("query", "query", 1)[0]
    start_store_proxy(options.port + 90, cluster.store_port, intercept_request)
    cluster.store_port = options.port + 90
    (compactor,) = cluster.add_nodes("compactor", "compactor", 1)
    generator = numpy.random.default_rng(1)

    def write_collection(name, row_count):
        collection_id = gateway.create_collection(name)
        gateway.require_success(
            collection_id,
            "add",
            {
                "ids": [str(row) for row in range(row_count)],
                "embeddings": encode_vectors(
                    generator.standard_normal((row_count, 1536))
                ),
            },
        )
        return collection_id

    pending, delays = {}, {}
    if not options.control:
        for index in range(2):
            pending[f"large-{index}"] = (
                write_collection(f"large-{index}", 2000),
                time.monotonic(),
            )
    for index in range(options.poll_count):
        if index < 25:
            pending[f"small-{index}"] = (
                write_collection(f"small-{index}", 50),
                time.monotonic(),
            )
        time.sleep(2)
        for name, (collection_id, write_time) in list(pending.items()):
            if (
                gateway.require_success(collection_id, "indexing_status")[
                    "num_unindexed_ops"
                ]
                == 0
            ):
                delays[name] = round(time.monotonic() - pending.pop(name)[1])
    unflushed_names = [name for name in pending if name.startswith("small")]
    small_delays = sorted(
        delay for name, delay in delays.items() if name.startswith("small")
    )
    print(
        [line for line in compactor.read_log().splitlines() if "job failed" in line][
            -2:
        ]
    )
    return (
        unflushed_names or small_delays[-1] > 30,
        f"expected every small collection flushed within 30 s, got delays={small_delays} unflushed_names={unflushed_names}",
    )


run_scenario(run_test, rate=300e3, verbose=0, poll_count=45)
