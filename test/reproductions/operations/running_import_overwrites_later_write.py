"""An import without --merge replaces a record that the application wrote while the import ran, and exits with 0.

Trigger: the application writes an ID after the import's first batch, and a later line has that ID.
--control writes another ID.
"""

import argparse
import json
import subprocess

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

# The lines exceed the import's read buffers, so that it sends a batch before the end of its input.
LINE_COUNT, PADDING = 2000, "x" * 2000


def encode_line(record_id: str, document: str) -> str:
    return (
        json.dumps({"id": record_id, "embedding": [1.0], "document": document}) + "\n"
    )


def check_import(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    client = cluster.start_server()
    path = client.create_collection("notes")
    arguments = [
        "import",
        "-",
        "--format=jsonl",
        "--collection=notes",
        "--batch-size=100",
        f"--endpoints=http://127.0.0.1:{client.port}",
    ]
    environment = {**cluster.environment, "LOGVEC_KEY": cluster.admin_key}
    with subprocess.Popen(
        [cluster.binary, *arguments], stdin=subprocess.PIPE, env=environment, text=True
    ) as process:
        process.stdin.writelines(
            encode_line(str(index), PADDING) for index in range(LINE_COUNT)
        )
        process.stdin.flush()
        require(
            wait_until(lambda: client.require_success("GET", path + "/count"), 60),
            "the first batch",
        )
        record_id = "other" if options.control else "last"
        client.require_success(
            "POST",
            path + "/add",
            {"ids": [record_id], "embeddings": [[1.0]], "documents": ["application"]},
        )
        process.communicate(encode_line("last", "file"), 120)
    documents = client.require_success("POST", path + "/get", {"ids": [record_id]})[
        "documents"
    ]
    return process.returncode == 0 and documents != [
        "application"
    ], f"exit_status={process.returncode}, {documents=}"


run_scenario(check_import)
