"""A rollback to before the finalization of an upgrade ends a suspension that was acknowledged after it.

Trigger: the log's disk returns to a copy from before the finalization, and the loss is accepted.
--control copies the disk after the finalization.
"""

import argparse
import time

from harness.conditions import wait_until
from harness.manual_cluster import ManualCluster
from harness.rollback import copy_directories, restore_directories
from harness.runner import run_scenario
from harness.upgrade import finalize_upgrade, start_upgraded_server


def check_suspension(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    admin = start_upgraded_server(cluster)
    key, database_path = admin.create_tenant("acme")
    path = admin.create_collection("notes", database_path)
    if options.control:
        finalize_upgrade(cluster)
    servers = [cluster.nodes["server-0"]]
    copy_directories(servers)
    finalize_upgrade(cluster)
    admin.post_until_accepted("/api/v2/tenants/acme/suspend", None, 60, 0.5)
    time.sleep(4)
    restore_directories(cluster, servers)
    time.sleep(8)
    client = admin.with_options(key=key)
    is_accepted = bool(
        wait_until(
            lambda: client.send_request("GET", path + "/count")[0] == 200, 10, 0.5
        )
    )
    return (
        is_accepted,
        f"the suspended tenant's key reads its collection: {is_accepted}",
    )


run_scenario(check_suspension)
