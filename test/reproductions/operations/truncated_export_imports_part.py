"""An import of a truncated JSON Lines export exits with 0, because the format does not mark its end.

Trigger: the exported file loses its last line. --control keeps it.
"""

import argparse
from pathlib import Path

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

RECORD_IDS = ["a", "b", "c"]


def check_import(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    client, file_path = cluster.start_server(), Path(directory, "notes.jsonl")
    records = {"ids": RECORD_IDS, "embeddings": [[1.0]] * len(RECORD_IDS)}
    client.require_success("POST", client.create_collection("notes") + "/add", records)
    exit_status, output = cluster.run_command(
        "export", str(file_path), "--collection=notes"
    )
    require(exit_status == 0, f"export: {output}")
    if not options.control:
        file_path.write_text("".join(file_path.read_text().splitlines(True)[:-1]))
    path = client.create_collection("copy")
    cluster.environment["LOGVEC_KEY"] = cluster.admin_key
    exit_status, output = cluster.run_command(
        "import",
        str(file_path),
        "--collection=copy",
        f"--endpoints=http://127.0.0.1:{client.port}",
    )
    require(exit_status == 0 or file_path.name in output, f"import: {output}")
    record_count = client.require_success("GET", path + "/count")
    return exit_status == 0 and record_count < len(
        RECORD_IDS
    ), f"{exit_status=}, {record_count=} of {len(RECORD_IDS)}"


run_scenario(check_import)
