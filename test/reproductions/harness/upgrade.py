"""Upgrades from the build of 7af6b8b that LOGVEC_PREVIOUS_BINARY names."""

import os
import time

from harness.client import Client
from harness.conditions import MissingPrerequisiteError, require, wait_until
from harness.manual_cluster import ManualCluster
from harness.processes import get_binary


def get_previous_binary() -> str:
    if binary := os.environ.get("LOGVEC_PREVIOUS_BINARY"):
        return binary
    raise MissingPrerequisiteError("LOGVEC_PREVIOUS_BINARY names no build of 7af6b8b")


def start_upgraded_server(cluster: ManualCluster, *flags: str) -> Client:
    """Create the cluster with the previous binary, and restart it with the current one, unfinalized."""
    cluster.binary = get_previous_binary()
    client = cluster.start_server(*flags)
    client.create_collection("earlier")
    server = cluster.nodes["server-0"]
    server.stop()
    server.arguments[0] = cluster.binary = get_binary()
    server.start().wait_until_ready()
    return client


def finalize_upgrade(cluster: ManualCluster) -> None:
    is_finalized = wait_until(
        lambda: cluster.run_command("cluster", "finalize")[0] == 0, 60, 1
    )
    require(is_finalized, "the finalization")
    time.sleep(3)  # The query nodes learn the cluster version.
