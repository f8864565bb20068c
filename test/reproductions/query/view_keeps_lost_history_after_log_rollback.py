"""If the log lacks a view's last batch, the query node loads the view again.

Trigger: all log disks are restored from a snapshot while the query nodes keep running, and the operator accepts the loss with
`cluster accept-loss`. The collection is then written, but not read, until its indexed segments end beyond
the offset of the standby's view.

--control restarts the log nodes on their own disks.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time

import numpy
from harness.client import RetryPolicy, encode_vectors
from harness.conditions import require, wait_until
from harness.processes import get_binary
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

ROW_COUNT, DIMENSION = 30000, 384


def list_ids(start, end):
    return [f"row-{index}" for index in range(start, end)]


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    generator = numpy.random.default_rng(1)
    flags = "--no-restart --shards 1 --query-cache-bytes 1GiB --flush-age 10s --wal-bytes 256MiB"
    with start_supervised_cluster(
        directory, options.port, flags, request_timeout=60
    ) as cluster:
        path = cluster.clients[0].create_collection("memories")
        clients = [
            client.with_options(
                retry_policy=RetryPolicy(attempt_count=30), is_persistent=True
            )
            for client in cluster.clients
        ]
        client = clients[0]

        def add_rows(start, end):
            client.require_success(
                "POST",
                path + "/add",
                {
                    "ids": list_ids(start, end),
                    "embeddings": encode_vectors(
                        generator.standard_normal((end - start, DIMENSION))
                    ),
                },
            )

        def send_counts(seconds):
            """More than 10 reads per second give the collection a standby copy."""
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                counts = [
                    reader.require_success("GET", path + "/count") for reader in clients
                ]
                time.sleep(0.01)
            return counts

        for first in range(0, ROW_COUNT, 3000):
            add_rows(first, first + 3000)
        client.wait_until_indexed(path, 0.3)
        send_counts(6)

        log_nodes = cluster.list_nodes("log")
        for node in log_nodes:
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        for node in log_nodes:
            subprocess.run(
                ["cp", "-a", node.directory, node.directory + ".snapshot"],
                check=True,
            )
        for node in log_nodes:
            node.send_signal(signal.SIGCONT)
        send_counts(3)
        client.require_success("POST", path + "/delete", {"ids": list_ids(0, 1000)})
        send_counts(4)

        for node in log_nodes:
            node.send_signal(signal.SIGKILL)
        time.sleep(0.5)
        for node in log_nodes:
            if not options.control:
                shutil.rmtree(node.directory)
                os.rename(node.directory + ".snapshot", node.directory)
            node.start()
        if not options.control:
            command = [
                get_binary(),
                "cluster",
                "accept-loss",
                "--data-dir",
                cluster.directory,
            ]
            require(
                wait_until(
                    lambda: subprocess.run(command, check=False).returncode == 0,
                    60,
                    0.1,
                ),
                "an accepted loss",
            )
        require(
            wait_until(
                lambda: client.send_request("GET", path + "/indexing_status")[0] == 200,
                60,
                0.1,
            ),
            "a leader",
        )

        deleted_ids = list_ids(5000, 5100)
        client.require_success("POST", path + "/delete", {"ids": deleted_ids})
        client.wait_until_indexed(path, 0.3)
        add_rows(
            ROW_COUNT, ROW_COUNT + 3000
        )  # The log serves no flushed write above 4 MiB. Smaller ones leave it after 5 minutes.
        client.wait_until_indexed(path, 0.3)

        counts = send_counts(10)
        returned_counts = [
            len(
                reader.require_success("POST", path + "/get", {"ids": deleted_ids})[
                    "ids"
                ]
            )
            for reader in clients
        ]
        expected_count = (
            ROW_COUNT + 3000 - len(deleted_ids) - (1000 if options.control else 0)
        )
        return any(returned_counts) or any(
            count != expected_count for count in counts
        ), (
            f"expected count={expected_count} and 0 of the {len(deleted_ids)} rows deleted after the restart on each node, "
            f"got counts={counts} and deleted rows={returned_counts}"
        )


if __name__ == "__main__":
    run_scenario(run_test)
