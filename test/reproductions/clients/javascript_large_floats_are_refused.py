"""The JavaScript client cannot write or filter by most floats from 2^63 to 1e21.

Trigger: JSON.stringify(2 ** 64) is 18446744073709552000, an integer that no float64 equals.
--control sends the same float with an exponent.
"""

import argparse

from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

FLAGS = "--servers 1 --shards 2 --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    amount = 2.0**64 if options.control else 18446744073709552000
    with start_supervised_cluster(directory, options.port, FLAGS) as cluster:
        _, database_path = cluster.clients[0].create_tenant("floats")
        path = cluster.clients[0].create_collection("values", database_path)
        status, reply = cluster.clients[0].send_request(
            "POST",
            path + "/add",
            {"ids": ["a"], "embeddings": [[1, 0]], "metadatas": [{"amount": amount}]},
        )
    if status not in (200, 201, 400):
        raise RuntimeError(f"add returned status={status} body={reply}")
    return status == 400, f"amount={amount}: status={status} {reply}"


if __name__ == "__main__":
    run_scenario(run_test)
