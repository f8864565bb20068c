"""If the log lacks a view's last batch, the query node loads the view again.

Trigger: all log disks are restored from a snapshot while the query nodes keep running, and the operator accepts the loss with
`cluster accept-loss`. The collection is then written, but not read, until its indexed segments end beyond
the offset of the standby's view.

--control restarts the log nodes on their own disks.
"""

import os
import shutil
import signal
import subprocess
import time

import numpy
from query_support import Cluster, encode_vectors, run_script, wait_until

ROW_COUNT, DIMENSION = 30000, 384


def list_ids(start, end):
    return [f"row-{index}" for index in range(start, end)]


def check(arguments):
    generator, restarted = numpy.random.default_rng(1), []
    with Cluster(
        arguments.port,
        "--shards",
        1,
        "--query-cache-bytes",
        "1GiB",
        "--flush-age",
        "10s",
        "--wal-bytes",
        "256MiB",
        "--no-restart",
    ) as cluster:
        client, nodes = cluster.client, range(len(cluster.client.endpoints))
        collection_id = client.create_collection("memories")

        def add_rows(start, end):
            client.require_success(
                collection_id,
                "add",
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
                    client.require_success(collection_id, "count", node=node)
                    for node in nodes
                ]
                time.sleep(0.01)
            return counts

        for first in range(0, ROW_COUNT, 3000):
            add_rows(first, first + 3000)
        client.wait_for_indexing(collection_id)
        send_counts(6)

        log_nodes = cluster.list_nodes("log")
        for node in log_nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(0.2)
        for node in log_nodes:
            subprocess.run(
                ["cp", "-a", node["data_dir"], node["data_dir"] + ".snapshot"],
                check=True,
            )
        for node in log_nodes:
            os.kill(node["pid"], signal.SIGCONT)
        send_counts(3)
        client.require_success(collection_id, "delete", {"ids": list_ids(0, 1000)})
        send_counts(4)

        try:
            for node in log_nodes:
                os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.5)
            for node in log_nodes:
                if not arguments.control:
                    shutil.rmtree(node["data_dir"])
                    os.rename(node["data_dir"] + ".snapshot", node["data_dir"])
                with open(
                    os.path.join(cluster.data_directory, "logs", node["name"] + ".log"),
                    "a",
                ) as output:
                    restarted.append(
                        subprocess.Popen(node["command"], stdout=output, stderr=output)
                    )
            if not arguments.control:
                command = [log_nodes[0]["command"][0], "cluster", "accept-loss"]
                command += ["--data-dir", cluster.data_directory]
                wait_until(
                    lambda: subprocess.run(command, check=False).returncode == 0,
                    60,
                    "an accepted loss",
                )
            wait_until(
                lambda: (
                    client.call_collection(collection_id, "indexing_status")[0] == 200
                ),
                60,
                "a leader",
            )

            deleted_ids = list_ids(5000, 5100)
            client.require_success(collection_id, "delete", {"ids": deleted_ids})
            client.wait_for_indexing(collection_id)
            add_rows(
                ROW_COUNT, ROW_COUNT + 3000
            )  # The log serves no flushed write above 4 MiB. Smaller ones leave it after 5 minutes.
            client.wait_for_indexing(collection_id)

            counts = send_counts(10)
            returned_counts = [
                len(
                    client.require_success(
                        collection_id, "get", {"ids": deleted_ids}, node
                    )["ids"]
                )
                for node in nodes
            ]
        finally:
            for process in restarted:
                process.kill()
                process.wait()
        expected_count = (
            ROW_COUNT + 3000 - len(deleted_ids) - (1000 if arguments.control else 0)
        )
        return any(returned_counts) or any(
            count != expected_count for count in counts
        ), (
            f"expected count={expected_count} and 0 of the {len(deleted_ids)} rows deleted after the restart on each node, "
            f"got counts={counts} and deleted rows={returned_counts}"
        )


if __name__ == "__main__":
    run_script(check)
