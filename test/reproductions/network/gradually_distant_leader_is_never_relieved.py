"""A log node with a round trip of 1.1 s keeps its leaderships, and `cluster drain` never ends.

Trigger: a follower of the system shard gets, over 1 s, 550 ms of delay in each direction on its links to the other log nodes.
A gradual delay causes no election timeout. Each of up to --trial-count trials has a new cluster of four log nodes. --control uses 315 ms.
"""

import argparse
import os
import shutil
import time

from harness.conditions import wait_until
from harness.processes import FORK, kill_started_processes
from harness.proxied_cluster import ProxiedCluster
from harness.runner import run_scenario
from harness.tcp_proxy import DelayedLink, Link

LOG_NODE_INDEXES = {1, 2, 3, 4}
MAX_RELIEF_SECONDS = 20  # The promise is 10 s.


def run_trial(directory: str, options: argparse.Namespace) -> str | None:
    """Returns a description of the failure, or None if the slow node lost its leaderships."""
    delayed_index, delay_seconds = FORK.RawValue("i", -1), FORK.RawValue("d", 0)

    def select_links(source_index: int, destination_index: int) -> tuple[Link, Link]:
        """Delays the bytes between the log node at delayed_index and the other log nodes."""
        indexes = {source_index, destination_index} & LOG_NODE_INDEXES
        link = DelayedLink(
            lambda: (
                (len(indexes) == 2 and delayed_index.value in indexes)
                * delay_seconds.value
            )
        )
        return link, link

    cluster = ProxiedCluster(
        directory, options.port, select_links, LOGVEC_WAL_BYTES="64MiB"
    )
    cluster.add_log_nodes(4, "--shards=6")
    time.sleep(3)
    slow_node = cluster.nodes[cluster.get_status()["shards"][0]["target"][1]]
    delayed_index.value = cluster.get_index(slow_node)
    for step in range(1, 11):
        delay_seconds.value = (0.315 if options.control else 0.55) * step / 10
        time.sleep(0.1)

    def get_leader_count():
        return int(slow_node.read_metrics("logvec_raft_leaders", 5)[0])

    if wait_until(lambda: get_leader_count() == 0, MAX_RELIEF_SECONDS, 0.1):
        exit_status, output = cluster.run_command(
            "cluster", "drain", slow_node.name, "--timeout=30s"
        )
        return f"drain failed after the relief: {output}" if exit_status != 0 else None
    exit_status, output = cluster.run_command(
        "cluster", "drain", slow_node.name, "--timeout=20s"
    )
    print(
        cluster.run_command("cluster", "status")[1],
        *[line[:220] for line in slow_node.find_log_lines("heartbeat failed")][-1:],
    )
    return f"node={slow_node.name} has leader_count={get_leader_count()}; drain {exit_status=} {output.strip()[-150:]}"


def run_trials(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    for trial_number in range(1, options.trial_count + 1):
        trial_directory = os.path.join(directory, str(trial_number))
        if failure := run_trial(trial_directory, options):
            return (
                True,
                f"trial {trial_number}: no relief within {MAX_RELIEF_SECONDS} s; {failure}",
            )
        kill_started_processes()
        shutil.rmtree(trial_directory)
    return (
        False,
        f"the slow node lost its leaderships in all {options.trial_count} trials",
    )


if __name__ == "__main__":
    run_scenario(
        run_trials,
        lambda parser: parser.add_argument("--trial-count", type=int, default=3),
    )
