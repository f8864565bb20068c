#!/usr/bin/env python3
"""Runs one trial of `peerbench mixed` against three logvec servers, and prints the cost of a step."""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

TOOL_DIRECTORY = Path(__file__).resolve().parent
PORT_COUNT = 100
START_TIMEOUT_SECONDS = 60
MICROSECONDS_PER_CLOCK_TICK = 10_000
# The trial outlasts the counted interval by this margin.
END_MARGIN_SECONDS = 2
WRONG_ANSWER_FIELDS = ("read_your_write_misses", "stale_hits", "incomplete_hits")
LOAD_PHASES = ("create", "load", "first_query")
TRIAL_FORMAT = (
    "passed={passed} steps_per_s={queries_per_s:.0f}"
    " query_ms={query_p50_ms:.1f}/{query_p99_ms:.1f} write_ms={write_p50_ms:.1f}/{write_p99_ms:.1f}"
    " pss_mib={pss_mib:.0f} errors={errors} {first_error:.150}"
)
ROUTE_FORMAT = (
    "{name} routed={routed} per_s={requests_per_s:.0f}"
    " cpu_us={server_cpu_us:.0f} ms={p50_ms:.1f}/{p99_ms:.1f}"
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("logvec", help="server binary")
    add_argument("--peerbench", help="generator binary; None builds it")
    add_argument("--rate", type=int, default=10_000, help="steps per second")
    add_argument("--collections", type=int, default=4000, help="collection count")
    add_argument(
        "--warmup-seconds",
        type=int,
        default=25,
        help="uncounted interval; it should cover the flush of the initial load",
    )
    add_argument("--seconds", type=int, default=20, help="counted interval")
    add_argument("--flush-age", default="20s", help="flag of logvec up")
    add_argument("--server-cores", default="0-7", help="argument of taskset")
    add_argument("--client-cores", default="8-23", help="argument of taskset")
    add_argument("--port", type=int, default=18200, help="first of 100 ports")
    add_argument("--up-flags", default="", help="more flags for logvec up")
    add_argument("--perf", help="output file of perf record for the counted interval")
    add_argument("--routes", action="store_true", help="run peerbench routes instead")
    return parser.parse_args()


def read_counters(cluster: dict[str, Any], port: int) -> Counter[str]:
    counters: Counter[str] = Counter()
    for pid, node in {node["pid"]: node for node in cluster["nodes"]}.items():
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        user_ticks, system_ticks = int(fields[11]), int(fields[12])
        counters["cpu_us"] += (user_ticks + system_ticks) * MICROSECONDS_PER_CLOCK_TICK
        counters["kernel_us"] += system_ticks * MICROSECONDS_PER_CLOCK_TICK
        counters["written_bytes"] += sum_matches(
            r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text()
        )
        counters["context_switches"] += count_context_switches(pid)
        if node["role"] == "objectstore":
            continue
        with urllib.request.urlopen(node["metrics_url"], timeout=10) as response:
            metrics = response.read().decode()
        for name, metric in (
            ("steps", "logvec_query_duration_seconds_count"),
            ("syncs", "logvec_wal_sync_seconds_count"),
            ("allocations", "go_memstats_mallocs_total"),
            ("allocated_bytes", "go_memstats_alloc_bytes_total"),
        ):
            counters[name] += sum_matches(rf"^{metric}\S* (\S+)", metrics)
    # write_bytes counts whole folios of the page cache. This counter is exact, but covers the whole machine.
    counters["device_written_bytes"] = 1024 * sum_matches(
        r"^pgpgout (\d+)", Path("/proc/vmstat").read_text()
    )
    selector = " or ".join(
        f"( {side} >= :{port} and {side} < :{port + PORT_COUNT} )"
        for side in ("sport", "dport")
    )
    sockets = subprocess.check_output(
        ["ss", "-tinHO", "state", "established", selector], text=True
    )
    counters["sent_bytes"] = sum_matches(r"\bbytes_sent:(\d+)", sockets)
    counters["packets"] = sum_matches(r"\bsegs_out:(\d+)", sockets)
    return counters


def count_context_switches(pid: int) -> int:
    return sum(
        sum_matches(r"voluntary_ctxt_switches:\s+(\d+)", status.read_text())
        for status in Path(f"/proc/{pid}/task").glob("*/status")
    )


def sum_matches(pattern: str, text: str) -> int:
    return sum(int(float(value)) for value in re.findall(pattern, text, re.MULTILINE))


def wait_for_cluster(
    description: Path, supervisor: subprocess.Popen[bytes]
) -> dict[str, Any]:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not description.exists():
        if supervisor.poll() is not None or time.monotonic() > deadline:
            sys.exit(
                f"logvec up did not write {description}; exit_status={supervisor.poll()}"
            )
        time.sleep(0.1)
    cluster: dict[str, Any] = json.loads(description.read_text())
    return cluster


def measure_interval(arguments: argparse.Namespace, cluster: dict[str, Any]) -> str:
    time.sleep(arguments.warmup_seconds)
    initial = read_counters(cluster, arguments.port)
    command = ["sleep", str(arguments.seconds)]
    if arguments.perf:
        pids = ",".join({str(node["pid"]) for node in cluster["nodes"]})
        command = [
            *f"perf record -q -e cpu-clock -F 499 -g -p {pids} -o".split(),
            arguments.perf,
            "--",
            *command,
        ]
    subprocess.run(command, check=True)
    counters = read_counters(cluster, arguments.port)
    counters.subtract(initial)
    step_count = max(1, counters.pop("steps"))
    return " ".join(
        f"{name}={value / step_count:.{2 if value < 10 * step_count else 0}f}"
        for name, value in counters.items()
    )


def run_trial(
    arguments: argparse.Namespace, cluster: dict[str, Any], command: list[str]
) -> bool:
    """Returns whether every request succeeded with a correct answer."""
    duration = arguments.warmup_seconds + arguments.seconds + END_MARGIN_SECONDS
    flags = f"-filter -load-workers 64 -fixed-rate -start-rate {arguments.rate} -confirm-duration {duration}s"
    reports, step_cost = {}, ""
    with subprocess.Popen(
        [*command, *flags.split()], stdout=subprocess.PIPE
    ) as generator:
        for report in map(json.loads, generator.stdout or ()):
            reports[report["event"]] = report
            if report["event"] == "first_query":
                step_cost = measure_interval(arguments, cluster)
    if generator.returncode != 0:
        return False
    if arguments.perf:
        samples = subprocess.check_output(
            ["perf", "script", "-i", arguments.perf, "-F", "comm,ip,sym"]
        )
        subprocess.run([TOOL_DIRECTORY / "areas.py"], input=samples, check=True)
    wrong_count = sum(reports["totals"][name] for name in WRONG_ANSWER_FIELDS)
    print(TRIAL_FORMAT.format_map(reports["fixed"]))
    print(f"wrong_answers={wrong_count} recall={reports['recall']['recall_at_10']}")
    phases = (f"{name}={reports[name]['seconds']:.1f}" for name in LOAD_PHASES)
    print("seconds:", *phases)
    late_counts = Counter(reports["fixed"]["late_queries_by_second"])
    print("most late queries by second:", dict(late_counts.most_common(8)))
    print("per step:", step_cost)
    return wrong_count == 0 and reports["fixed"]["errors"] == 0


def run_routes(command: list[str]) -> bool:
    """Returns whether every request succeeded with a correct answer."""
    generator = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    for report in map(json.loads, generator.stdout.splitlines()):
        if report["event"] == "route":
            print(ROUTE_FORMAT.format_map(report))
        elif report["event"] == "create":
            print(f"create seconds={report['seconds']:.2f}")
    return generator.returncode == 0


def run_benchmark(arguments: argparse.Namespace, work_directory: Path) -> bool:
    peerbench = arguments.peerbench or str(work_directory / "peerbench")
    if not arguments.peerbench:
        subprocess.run(
            ["go", "build", "-o", peerbench, "."], cwd=TOOL_DIRECTORY, check=True
        )
    up_flags = (
        f"--servers 3 --port {arguments.port} --flush-age {arguments.flush_age}"
        f" --deletion-delay 20s {arguments.up_flags}"
    )
    data_directory = work_directory / "data"
    up_command = [
        arguments.logvec,
        "up",
        "--data-dir",
        data_directory,
        *up_flags.split(),
    ]
    supervisor = subprocess.Popen(
        ["taskset", "-c", arguments.server_cores, *up_command],
        stdout=subprocess.DEVNULL,
    )
    try:
        cluster = wait_for_cluster(data_directory / "cluster.json", supervisor)
        flags = (
            f"{'routes' if arguments.routes else 'mixed'} -driver chroma -route -connections 2048"
            f" -endpoints {','.join(cluster['endpoints'])} -token {cluster['admin_key']}"
            f" -pids {supervisor.pid} -collections {arguments.collections}"
        )
        command = ["taskset", "-c", arguments.client_cores, peerbench, *flags.split()]
        return (
            run_routes(command)
            if arguments.routes
            else run_trial(arguments, cluster, command)
        )
    finally:
        supervisor.terminate()
        supervisor.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="step_cost.") as directory:
        sys.exit(0 if run_benchmark(parse_arguments(), Path(directory)) else 1)
