"""A scheduled backup is listed without a report, although it cannot be restored.

Trigger: one byte of a stored segment changes before the backup starts. --control changes none.
"""

import argparse
import json
import time

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

MARKER = "text-of-the-record"


def check_backup(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    def list_backup_ids() -> set[str]:
        exit_status, output = cluster.run_command("backup", "list", "--json")
        require(exit_status == 0, f"backup list: {output}")
        return {str(backup["id"]) for backup in json.loads(output) or []}

    cluster = ManualCluster(directory, options.port)
    client = cluster.start_server("--flush-age=1s", "--backup-interval=3s")
    path = client.create_collection("notes")
    client.require_success(
        "POST",
        path + "/add",
        {"ids": ["a"], "embeddings": [[1.0]], "documents": [MARKER]},
    )
    client.wait_until_indexed(path)
    # The other objects with MARKER are the logs of earlier backups.
    segment_paths = {
        path
        for path in cluster.find_objects(MARKER)
        if path.name.startswith("ksegments")
    }
    for segment_path in require(
        segment_paths, f"a segment among {cluster.find_objects(MARKER)}"
    ):
        if not options.control:
            with segment_path.open("r+b") as file:
                file.seek(file.read().index(MARKER.encode()))
                file.write(b"T")
    time.sleep(4)  # A backup that started before the damage ends.
    earlier_ids = list_backup_ids()
    later_ids = wait_until(lambda: list_backup_ids() - earlier_ids, 30, 0.5)
    reports = [
        line
        for line in cluster.nodes["server-0"].find_log_lines("backup")
        if "ERROR" in line or "WARN" in line
    ]
    if not later_ids:
        require(reports, "a later backup, or a report of its failure")
        return False, f"no backup was listed: {reports[-1]}"
    exit_status, output = cluster.run_command("verify", "--backup", min(later_ids))
    require(exit_status == 0 or "checksum" in output, f"a result of verify: {output}")
    return (
        exit_status != 0 and not reports,
        f"verify --backup: {exit_status=}, {output.strip()[-200:]!r}; the server logged {reports[-1:]}",
    )


run_scenario(check_backup)
