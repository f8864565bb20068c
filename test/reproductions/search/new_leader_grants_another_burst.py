"""E21, ISO-9: a tenant exceeds its rate quota after a change of the system shard's leader.

Trigger: the leader's log node gets SIGTERM and hands over, while a tenant sends above its quota. --control stops a follower.

Cause: the ledger of debts (internal/state/tenant/rate.go) is only in the leader's memory, and a new leader starts with an empty one.
"""

import argparse
import concurrent.futures
import json
import signal
import subprocess
import time

from stress_support import Cluster, run_main, send_request, wait_until

QUOTA, LOAD_SECONDS, CLIENT_COUNT = 40, 7, 8
# The nodes exchange their counts every 100 ms, so the excess of the last intervals is not yet deducted.
MAX_EXCESS_COUNT = QUOTA // 2
FLAGS = "--log-nodes 3 --query-nodes 2 --compactors 1 --shards 1 --wal-bytes 512MiB"


def get_system_leader(cluster: Cluster) -> str | None:
    command = ["cluster", "status", "--json", "--data-dir", cluster.data_directory]
    result = subprocess.run(
        [cluster.binary, *command], capture_output=True, check=False
    )
    if result.returncode != 0:
        return None
    return json.loads(result.stdout)["shards"][0].get("leader")


def count_admitted_requests(endpoint: str, path: str, deadline: float) -> int:
    admitted_count = 0
    while time.monotonic() < deadline:
        status, _ = send_request(endpoint, "GET", path + "/count", timeout_seconds=3)
        admitted_count += status == 200 and time.monotonic() < deadline
        time.sleep(0.06)
    return admitted_count


def run_scenario(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Cluster(arguments.port, FLAGS.split()) as cluster:
        path = cluster.create_tenant_collection("limited")
        cluster.call_or_fail(
            "PUT", "/api/v2/tenants/limited/quota", {"requests_per_second": QUOTA}
        )
        time.sleep(1)
        leader = wait_until(lambda: get_system_leader(cluster), 60)
        follower = next(
            name for name in cluster.list_node_names("log") if name != leader
        )
        deadline = time.monotonic() + LOAD_SECONDS
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [
                executor.submit(
                    count_admitted_requests,
                    cluster.endpoints[index % 2],
                    path,
                    deadline,
                )
                for index in range(CLIENT_COUNT)
            ]
            time.sleep(2)
            cluster.signal_node(
                follower if arguments.control else leader, signal.SIGTERM
            )
            admitted_count = sum(future.result() for future in futures)
        allowed_count = QUOTA * (LOAD_SECONDS + 1)
        return (
            admitted_count > allowed_count + MAX_EXCESS_COUNT,
            f"{admitted_count=}; expected at most {allowed_count=} + {MAX_EXCESS_COUNT}",
        )


if __name__ == "__main__":
    run_main(run_scenario)
