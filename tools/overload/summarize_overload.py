#!/usr/bin/env python3
"""Prints one line for the report of `logvec bench` on standard input."""

import json
import sys

report = json.load(sys.stdin)
latency = report["latency"]


def format_latency(name: str) -> str:
    series = latency.get(name)
    return (
        "{p50_ms:.0f}/{p99_ms:.0f}/{p999_ms:.0f}".format_map(series) if series else "-"
    )


def count_per_second(name: str, *, is_failed: bool) -> int:
    series = latency[name]
    failure_count = sum(series["failures"].values())
    count = failure_count if is_failed else series["count"] - failure_count
    return round(float(count / report["duration_seconds"]))


failures = {
    status for name in ("query", "write") for status in latency[name]["failures"]
}
servers = [report["servers"][role] for role in ("log", "query", "compactor")]
print(
    f"rate={report['rate']}",
    f"queries={count_per_second('query', is_failed=False)}/s writes={count_per_second('write', is_failed=False)}/s",
    f"failed={count_per_second('query', is_failed=True) + count_per_second('write', is_failed=True)}/s{sorted(failures)}",
    f"warm_query={format_latency('query_from_memory')} refusal={format_latency('refusal')} ms",
    "cores="
    + "+".join(
        f"{usage['counter_rates']['process_cpu_seconds_total']:.1f}"
        for usage in servers
    ),
    "mib="
    + "+".join(
        f"{usage['gauge_maxima']['process_resident_memory_bytes'] / 2**20:.0f}"
        for usage in servers
    ),
)
