"""`backup create` fails without a writable TMPDIR, as in a container with a read-only root.

Trigger: TMPDIR does not exist. --control names an existing directory.
"""

import argparse

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario


def check_backup(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    client = cluster.start_server()
    client.require_success(
        "POST",
        client.create_collection("notes") + "/add",
        {"ids": ["a"], "embeddings": [[1.0]]},
    )
    cluster.environment["TMPDIR"] = (
        directory if options.control else directory + "/absent"
    )
    exit_status, output = cluster.run_command("backup", "create")
    require(exit_status == 0 or "/absent" in output, f"backup create: {output}")
    return exit_status != 0, f"{exit_status=}, output={output.strip()[-200:]!r}"


run_scenario(check_backup)
