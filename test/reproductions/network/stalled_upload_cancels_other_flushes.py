"""Two flushes whose uploads time out keep small collections unflushed, although their own uploads take 1 s.

Trigger: one compactor, --flush-age 5s, and each PUT runs at 300 KB/s at any concurrency. Two collections get
12 MB each, and 25 others get 300 KB each. --control omits the two large writes.
"""

import argparse
import time

import numpy
from harness.client import Client, RetryPolicy, encode_vectors
from harness.proxied_cluster import ProxiedCluster
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy
from harness.tcp_proxy import Link


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ProxiedCluster(
        directory,
        options.port,
        lambda *_: (Link(), Link()),
        LOGVEC_SHARDS="8",
        LOGVEC_FLUSH_AGE="5s",
        LOGVEC_BACKUP_INTERVAL="0",
        LOGVEC_PROCESSORS="4",
    )
    start_time = time.monotonic()

    def intercept_request(request: StoreRequest) -> StoreResponse:
        if request.command == "PUT" and "/segments/" in request.path:
            if options.verbose:
                print(
                    f"elapsed={time.monotonic() - start_time:.1f} PUT {request.path} bytes={len(request.body)}"
                )
            time.sleep(len(request.body) / options.rate)
        return request.forward_to_store()

    cluster.add_log_nodes(3)
    gateway = Client(cluster.add_node("query").http_port)
    retrying_client = gateway.with_options(retry_policy=RetryPolicy(attempt_count=10))
    start_store_proxy(options.port + 2, cluster.store_port, intercept_request)
    cluster.store_port = options.port + 2
    compactor = cluster.add_node("compactor")
    generator = numpy.random.default_rng(1)

    def write_collection(name, row_count):
        path = gateway.create_collection(name)
        retrying_client.require_success(
            "POST",
            path + "/add",
            {
                "ids": [str(row) for row in range(row_count)],
                "embeddings": encode_vectors(
                    generator.standard_normal((row_count, 1536))
                ),
            },
        )
        return path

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
        for name, (path, write_time) in list(pending.items()):
            if retrying_client.require_backlog(path) == 0:
                delays[name] = round(time.monotonic() - pending.pop(name)[1])
    unflushed_names = [name for name in pending if name.startswith("small")]
    small_delays = sorted(
        delay for name, delay in delays.items() if name.startswith("small")
    )
    print(compactor.find_log_lines("job failed")[-2:])
    return (
        unflushed_names or small_delays[-1] > 30,
        f"expected every small collection flushed within 30 s, got delays={small_delays} unflushed_names={unflushed_names}",
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rate", type=float, default=300e3)
    parser.add_argument("--verbose", type=int, default=0)
    parser.add_argument("--poll-count", type=int, default=45)


if __name__ == "__main__":
    run_scenario(run_test, add_arguments)
