"""After `cluster finalize`, $bm25 searches of a collection with a stored text index fail until the collection is rewritten.

The control upgrades the binaries and does not finalize. Compaction runs at 5,000 records/s after the upgrade.
"""

import collections
import random
import threading
import time

import numpy
from harness.client import Client, encode_vectors
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.processes import start_thread
from harness.runner import run_scenario
from harness.upgrade import get_previous_binary

VOCABULARY_SIZE, TOKEN_COUNT, BATCH_LENGTH, CLIENT_COUNT, WINDOW_SECONDS = (
    200_000,
    40,
    10_000,
    8,
    15,
)


def run_upgrade(directory, options):
    cluster = ManualCluster(
        directory,
        options.port,
        LOGVEC_QUERY_CACHE_BYTES=options.budget,
        LOGVEC_DISK_CACHE_BYTES="1GiB",
        LOGVEC_FLUSH_AGE="2s",
        LOGVEC_DELETION_DELAY="10s",
        LOGVEC_PROCESSORS="4",
        LOGVEC_WAL_BYTES="128MiB",
    )
    new_binary, cluster.binary = cluster.binary, get_previous_binary()
    logs = start_nodes(
        cluster.define_founders("log", ["log-0"], "--shards=1", "--backup-interval=0")
    )
    cluster.set_seeds(logs)
    node, compactor = start_nodes(
        [
            cluster.define_node("query", "query-0"),
            cluster.define_node("compactor", "compactor-0"),
        ]
    )
    writer, generator = cluster.create_client(node), numpy.random.default_rng(1)
    words = numpy.array(
        [
            "".join(generator.choice(list(options.alphabet), 6))
            for _ in range(VOCABULARY_SIZE)
        ],
        dtype=object,
    )
    path = writer.create_collection("notes")

    def create_search(text):
        return {"searches": [{"rank": {"$bm25": {"query": text, "limit": 10}}}]}

    for start in range(0, options.rows, BATCH_LENGTH):
        indexes = (
            VOCABULARY_SIZE ** generator.random((BATCH_LENGTH, TOKEN_COUNT))
        ).astype(int)
        writer.require_success(
            "POST",
            path + "/add",
            {
                "ids": [str(start + row) for row in range(BATCH_LENGTH)],
                "embeddings": encode_vectors(generator.normal(size=(BATCH_LENGTH, 4))),
                "documents": [" ".join(row) for row in words[indexes].tolist()],
            },
        )
        if start == BATCH_LENGTH:
            writer.wait_until_indexed(path)
            node.stop()
            node.start().wait_until_ready()  # The next view reads the segment instead of the log.
            writer.require_success("POST", path + "/search", create_search(words[1]))
    writer.wait_until_indexed(path)
    time.sleep(15)
    cluster.binary, cluster.environment["LOGVEC_COMPACTION_RATE"] = new_binary, "5000"
    for upgraded in logs + [node, compactor]:
        upgraded.stop()
        upgraded.arguments[0] = new_binary
        upgraded.start().wait_until_ready()
    writer.require_success("POST", path + "/search", create_search(words[1]))
    results, is_stopped = [], threading.Event()

    def run_client(seed):
        source = random.Random(seed)
        while not is_stopped.is_set():
            body = create_search(
                " ".join(
                    words[int(VOCABULARY_SIZE ** source.random())] for _ in range(3)
                )
            )
            for _ in range(20):
                start_time = time.monotonic()
                status, _ = Client(node.http_port, cluster.admin_key).send_request(
                    "POST", path + "/search", body
                )
                results.append((status, time.monotonic() - start_time))
                if is_stopped.wait(0.2) or status == 200:
                    break

    def report_window(name):
        first_index = len(results)
        time.sleep(WINDOW_SECONDS)
        window = results[first_index:]
        print(
            name,
            dict(collections.Counter(status for status, _ in window)),
            f"rss_mib={node.read_anonymous_bytes() >> 20}",
            flush=True,
        )

    for seed in range(CLIENT_COUNT):
        start_thread(run_client, seed)
    report_window("before")
    if not options.control:
        print(cluster.run_command("cluster", "finalize"))
    for index in range(options.windows):
        report_window(f"{index * WINDOW_SECONDS} s")
    is_stopped.set()
    failure_count = sum(status != 200 for status, _ in results)
    return failure_count > 0, f"{failure_count=} of {len(results)} searches"


def add_arguments(parser):
    parser.add_argument("--rows", type=int, default=600_000)
    parser.add_argument("--budget", default="256MiB")
    parser.add_argument("--windows", type=int, default=1)
    parser.add_argument("--alphabet", default="абвгдеиклмнопрстуя")


run_scenario(run_upgrade, add_arguments)
