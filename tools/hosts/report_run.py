#!/usr/bin/env python3
"""Print the tables of one run of run_host.sh: its requests, its intervals, and where each server's time went.

RESULTS_DIRECTORY has each host's output directory. BENCH_BINARY or LOGVEC_BINARY merges the generators' reports.
"""

import argparse
import itertools
import json
import os
import re
import subprocess
import sys
from datetime import datetime
from pathlib import Path
from typing import Any

Sample = dict[str, float]

# A column is a regular expression whose matching names are summed. The prefix "d:" selects its increase per second.
SERVER_COLUMNS = {
    "process cores": "d:process_cpu$",
    "of which user": "d:process_user$",
    "host cores": "d:cpu$",
    "I/O wait": "d:io_wait$",
    "steal": "d:steal$",
    "idle": "d:idle$",
    "sent MB/s": "d:tx_mb_{interface}$",
    "received MB/s": "d:rx_mb_{interface}$",
    "written MB/s": "d:write_mb_",
    "GETs/s": "d:object_requests_total{{.*method=(GET|get)",
    "elections/s": "d:raft_elections_won_total",
    "leaders": "raft_leaders",
    "RSS GB": "rss_gb",
}


def print_table(rows: list[list[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows)]
    print()
    for row in rows:
        print("  ".join(cell.rjust(width) for cell, width in zip(row, widths)))


def merge_reports(
    results_directory: Path, run: str, omitted_hosts: list[str]
) -> dict[str, Any]:
    """Print the table of the generators' reports, and return their sum."""
    merged_path = results_directory / f"{run}.json"
    binary = os.environ.get("BENCH_BINARY") or os.environ["LOGVEC_BINARY"]
    paths = [
        log_path.with_suffix(".json")
        for log_path in sorted(results_directory.glob(f"*/{run}.*.log"))
        if log_path.parent.name not in omitted_hosts
    ]
    for path in paths:
        if not path.exists():
            sys.exit(
                f"{path} is missing, so the run lacked part of its load; see the log beside it"
            )
    subprocess.run(
        [binary, "bench", "merge", "--json", merged_path, *paths], check=True
    )
    report: dict[str, Any] = json.loads(merged_path.read_text())
    return report


def print_intervals(report: dict[str, Any]) -> None:
    series = ["query", "write", "floor_probe"]
    rows = [["second", "on time %", "refused/s", "failed/s"]]
    rows[0] += [f"{name} p99" for name in series]
    for interval in report["intervals"]:
        share = interval["goodput_per_second"] / (interval["offered_per_second"] or 1)
        values = [interval["refused_per_second"], interval["failed_per_second"]]
        values += [
            interval["latency"].get(name, {}).get("p99_ms", 0) for name in series
        ]
        rows.append([str(interval["start_second"]), f"{100 * share:.1f}"])
        rows[-1] += [f"{value:.0f}" for value in values]
    print_table(rows)


def read_server_samples(results_directory: Path) -> dict[str, list[Sample]]:
    """Return, by host, the samples that have a server's metrics."""
    samples = {
        path.parent.name: [
            json.loads(line)
            for line in path.read_text().splitlines()
            if line.endswith("}") and "go_goroutines" in line
        ]
        for path in sorted(results_directory.glob("*/sampler.log"))
    }
    return {host: values for host, values in samples.items() if values}


def compute_column(samples: list[Sample], column: str, start: float, end: float) -> str:
    """Return the mean of a column between two Unix times, or "-" without two samples."""
    pattern = re.compile(column.removeprefix("d:"))
    selected = [sample for sample in samples if start - 2 < sample["time"] <= end]
    if len(selected) < 2:
        return "-"
    values = [
        sum(value for name, value in sample.items() if pattern.match(name))
        for sample in selected
    ]
    if column.startswith("d:"):
        # A counter falls when its process restarts.
        pairs = itertools.pairwise(values)
        increase = sum(max(after - before, 0) for before, after in pairs)
        mean = increase / (selected[-1]["time"] - selected[0]["time"])
    else:
        mean = sum(values[1:]) / (len(values) - 1)
    return f"{mean:.0f}" if mean >= 100 else f"{mean:.3g}"


def print_events(results_directory: Path, start: float, end: float) -> None:
    events = sorted(
        (float(line.split()[0]), path.parent.name, line.split(maxsplit=1)[1])
        for path in results_directory.glob("*/events.log")
        for line in path.read_text().splitlines()
    )
    rows = [
        [f"{time - start:.1f}", host, event]
        for time, host, event in events
        if start <= time <= end
    ]
    if rows:
        print_table([["second", "host", "event"], *rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_directory", type=Path)
    parser.add_argument("run")
    parser.add_argument("--interface", default="eth0", help="of the servers' traffic")
    parser.add_argument(
        "--column",
        action="append",
        default=[],
        help="adds a table by interval and server, such as d:steal or raft_leaders",
    )
    parser.add_argument(
        "--omit",
        action="append",
        default=[],
        metavar="HOST",
        help="omits a late generator",
    )
    arguments = parser.parse_args()
    report = merge_reports(arguments.results_directory, arguments.run, arguments.omit)
    start = datetime.fromisoformat(report["start_time"]).timestamp()
    end = start + report["duration_seconds"]
    print_intervals(report)
    print_events(arguments.results_directory, start, end)

    servers = read_server_samples(arguments.results_directory)
    columns = [
        column.format(interface=arguments.interface)
        for column in SERVER_COLUMNS.values()
    ]
    rows = [
        [host, *(compute_column(samples, column, start, end) for column in columns)]
        for host, samples in servers.items()
    ]
    print_table([["server", *SERVER_COLUMNS], *rows])
    for column in arguments.column:
        rows = [[column, *servers]]
        for interval in report["intervals"]:
            times = start + interval["start_second"], start + interval["end_second"]
            values = [compute_column(s, column, *times) for s in servers.values()]
            rows.append([str(interval["start_second"]), *values])
        print_table(rows)


main()
