"""Copies of the directories of stopped nodes, and the return to them."""

import shutil
import signal

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.node import Node, start_nodes


def copy_directories(nodes: list[Node]) -> None:
    """Stop the nodes, copy their directories, and start them in reverse order."""
    for node in nodes:
        node.stop()
        shutil.copytree(node.directory, node.directory + ".copy")
    for node in reversed(nodes):
        start_nodes([node])


def restore_directories(cluster: ManualCluster, nodes: list[Node]) -> None:
    """Return the nodes to the directories of copy_directories, accept the loss, and start them."""
    for node in nodes:
        node.stop(signal.SIGKILL)
        shutil.rmtree(node.directory)
        shutil.copytree(node.directory + ".copy", node.directory)
    if cluster.store in nodes:
        start_nodes([cluster.store])
    exit_status, output = cluster.run_command("cluster", "accept-loss", "--offline")
    require(exit_status == 0, f"cluster accept-loss: {output}")
    start_nodes([node for node in nodes if node is not cluster.store])
