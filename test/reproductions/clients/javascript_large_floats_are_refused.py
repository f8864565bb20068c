"""A JavaScript runtime whose fetch omits Sec-Fetch-Mode cannot write or filter by most floats from 2^63 to 1e21.

Trigger: JSON.stringify(2 ** 64) is 18446744073709552000, an integer that no float64 equals.
--control sends the same float with an exponent. --node sends the request with the fetch of Node.js, which has the header.
"""

import argparse
import json
import subprocess

from harness.client import Client
from harness.disks import run_or_skip
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

FLAGS = "--servers 1 --shards 2 --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"
NODE_PROGRAM = """
const [url, key] = process.argv.slice(1);
const body = JSON.stringify({ids: ["a"], embeddings: [[1, 0]], metadatas: [{amount: 2 ** 64}]});
fetch(url, {method: "POST", headers: {"x-chroma-token": key, "content-type": "application/json"}, body})
    .then(async (response) => console.log(JSON.stringify([response.status, await response.text()])));
"""


def add_with_node(client: Client, path: str) -> tuple[int, object]:
    run_or_skip("node", "--eval", "fetch")
    url = f"http://127.0.0.1:{client.port}{path}/add"
    command = ["node", "--eval", NODE_PROGRAM, "--", url, str(client.key)]
    status, reply = json.loads(subprocess.check_output(command, timeout=120))
    return status, reply


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    amount = 2.0**64 if options.control else 18446744073709552000
    with start_supervised_cluster(directory, options.port, FLAGS) as cluster:
        client = cluster.clients[0]
        _, database_path = client.create_tenant("floats")
        path = client.create_collection("values", database_path)
        body = {"ids": ["a"], "embeddings": [[1, 0]], "metadatas": [{"amount": amount}]}
        status, reply = (
            add_with_node(client, path)
            if options.node
            else client.send_request("POST", path + "/add", body)
        )
        stored = client.require_success("POST", path + "/get", {})["metadatas"]
    if status not in (200, 201, 400):
        raise RuntimeError(f"add returned status={status} body={reply}")
    is_stored = [float(metadata["amount"]) for metadata in stored] == [2.0**64]
    return (
        status == 400 or not is_stored,
        f"amount={amount}: status={status} {reply} {stored=}",
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--node", action="store_true")


if __name__ == "__main__":
    run_scenario(run_test, add_arguments)
