#!/usr/bin/env python3
"""Run the recorder against servers or separate roles under random faults, and write the faults to faults.jsonl.

Environment: LOGVEC_BINARY, HISTORY_BINARY, and PROXY_BINARY for --proxy. --tmpfs needs a private mount namespace (`unshare -m`).
"""

import argparse
import random
import shutil
import sys
import time
from pathlib import Path

import analyze_faults
from fault_injector import FaultInjector
from local_cluster import LocalCluster, log_event
from resharder import Resharder

DEPLOYMENTS = {
    "servers": "--servers 6 --pool-servers 2",
    "roles": "--log-nodes 4 --query-nodes 3 --compactors 2",
}
SETTINGS = {
    "aggressive": "--flush-age 500ms --deletion-delay 0s --partition-rows 12000 --wal-bytes 96MiB --query-cache-bytes 384MiB "
    "--disk-cache-bytes 192MiB --large-collection-bytes 512KiB --replacement-delay 15s",
    "moderate": "--flush-age 5s --deletion-delay 10s --partition-rows 100000 --wal-bytes 192MiB --query-cache-bytes 640MiB "
    "--disk-cache-bytes 400MiB --replacement-delay 15s",
    "constrained": "--flush-age 1s --deletion-delay 0s --partition-rows 6000 --wal-bytes 96MiB --query-cache-bytes 96MiB --disk-cache-bytes 48MiB "
    "--large-collection-bytes 2MiB --replacement-delay 15s --purge-age 20s --max-backlog-records 16000 --compaction-rate 4000 "
    "--backup-interval 20s --backup-retention 10s",
    "default": "--deletion-delay 20s --wal-bytes 384MiB --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --replacement-delay 20s",
}


def run_deployment() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--port", type=int, required=True, help="first of 200 ports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=170)
    parser.add_argument("--deployment", choices=DEPLOYMENTS, default="servers")
    parser.add_argument("--settings", choices=SETTINGS, default="aggressive")
    parser.add_argument("--proxy", action="store_true")
    parser.add_argument("--tmpfs", action="store_true")
    parser.add_argument("--faults")
    parser.add_argument("--reshard", type=int, metavar="MAXIMUM_SHARD_COUNT")
    parser.add_argument("--cluster-flags", default="")
    parser.add_argument("--recorder-flags", default="")
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    kinds = [
        name.removeprefix("inject_")
        for name in dir(FaultInjector)
        if name.startswith("inject_")
        and (arguments.proxy or "_cut_" not in name)
        and (arguments.tmpfs or "_full_" not in name)
    ]
    flags = f"{DEPLOYMENTS[arguments.deployment]} {SETTINGS[arguments.settings]} {arguments.cluster_flags}"
    cluster = LocalCluster(
        arguments.output_directory.resolve(),
        arguments.port,
        flags.split(),
        arguments.proxy,
        arguments.tmpfs,
    )
    injector = FaultInjector(cluster, 12)
    if error := injector.wait_for_recovery():
        sys.exit(error)
    cluster.start_recorder(
        [
            "-duration",
            f"{arguments.seconds + 240}s",
            "-delay",
            f"{12 * len(cluster.endpoints)}ms",
            "-small-collections",
            "4",
            "-large-collections",
            "2",
            f"-keyed={arguments.settings != 'constrained'}",
            "-recycle-age",
            "10s" if arguments.settings == "constrained" else "12h",
            *arguments.recorder_flags.split(),
        ]
    )
    time.sleep(3)
    resharder = Resharder(cluster, arguments.reshard) if arguments.reshard else None
    counts, error = injector.run_schedule(
        arguments.seconds, arguments.faults.split(",") if arguments.faults else kinds
    )
    if resharder:
        resharder.stop_commands()
        error = error or resharder.finish_moves()
    log_event(f"faults={dict(counts)} error={error}")
    (cluster.directory / "status.txt").write_text(
        cluster.run_command("cluster", "status")
    )
    for name in cluster.get_names("query"):
        if (
            not error and "log" not in cluster.nodes[name]["roles"]
        ):  # The audit reads from empty caches.
            cluster.kill_nodes(name)
            cluster.empty_disk(name)
            cluster.start_nodes(name)
    cluster.recorder.terminate()
    summary = cluster.wait_for_summary()
    verification = cluster.run_process(["verify"], 90)
    output = (verification.stdout + verification.stderr)[-300:].strip()
    log_event("verify: " + output)
    if verification.returncode != 0 or " 0 damaged segments" not in output:
        error = error or f"logvec verify failed: {output}"
    cluster.stop_cluster()
    analyze_faults.print_report(cluster.directory)
    for name in cluster.nodes if not error else []:
        cluster.empty_disk(name)
        shutil.rmtree(cluster.directory / f"old-{name}", ignore_errors=True)
    violations = {kind: entry["count"] for kind, entry in summary["violations"].items()}
    print(
        f"RESULT violations={violations} operations={summary['operation_count']} faults={counts.total() - counts['nothing']} error={(error or '')[:100]}"
    )
    return 1 if error or violations else 0


if __name__ == "__main__":
    sys.exit(run_deployment())
