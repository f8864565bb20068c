#!/usr/bin/env python3
"""Relate the time-dependent promises to the faults of a run: failed requests, latency, deadlines, revocation and the rate quota."""

import bisect
import collections
import itertools
import json
import re
import sys
from pathlib import Path

REQUESTS_PER_SECOND = 20
READ_KINDS = {
    "get",
    "query",
    "count",
    "count_groups",
    "get_ordered",
    "get_versions",
    "search",
    "page",
    "scan",
    "lookup",
    "lookup_id",
    "list",
    "list_bin",
    "list_databases",
    "usage",
    "use_key",
}


def print_report(directory: Path) -> None:
    faults = [
        json.loads(line)
        for line in (directory / "faults.jsonl").read_text().splitlines()
    ]
    start_times = [fault["start"] for fault in faults]
    for fault in faults:
        fault.update(
            errors=collections.Counter(),
            slowest=(0, ""),
            gap=(0, ""),
            late=[],
            revoked=[],
            admitted=0,
        )
    history = iter((directory / "history.jsonl").read_bytes().splitlines())
    origin, success_times = (
        json.loads(next(history))["start_unix_nanos"] / 1e9,
        collections.defaultdict(list),
    )
    for operation in map(json.loads, history):
        start, end, status = (
            origin + operation["start"] / 1e9,
            origin + operation["end"] / 1e9,
            operation["status"],
        )
        if end < start_times[0] or end > faults[-1]["recovered"]:
            continue
        overlapping = faults[
            max(0, bisect.bisect(start_times, start) - 1) : bisect.bisect(
                start_times, end
            )
        ]
        fault, is_success = overlapping[0], status // 100 == 2
        if is_success and operation["workload"] == "group":
            success_times[
                operation["collection"], operation["kind"] in READ_KINDS
            ].append(end)
        if operation["kind"] == "use_rate_quota" and status in (200, 429):
            fault["admitted"] += is_success
            continue
        if (
            operation["workload"] == "attempt"
            or operation.get("is_keyed")
            # The client has abandoned this request.
            or operation.get("error", "").endswith("context deadline exceeded")
            or any(operation["endpoint"] in other["endpoints"] for other in overlapping)
        ):
            continue
        name = f"{operation['collection']}/{operation['kind']}"
        if status <= 0 or status >= 500 or status == 429:
            message = re.sub(
                r"[0-9a-f-]{20,}|\d+",
                "N",
                operation.get("error", "").split('"message":')[-1],
            )
            if "was deleted and created again" not in message:
                overlapping[-1]["errors"][
                    f"{status} {'read' if operation['kind'] in READ_KINDS else 'write'} {message[-170:] if status > 0 else ''}"
                ] += 1
        overlapping[-1]["slowest"] = max(
            overlapping[-1]["slowest"], (round(end - start, 1), name)
        )
        if (
            status > 0
            and not operation.get("is_keyed")
            and end - start > 11 + 10 * operation.get("body_bytes", 0) / 2**26
        ):
            fault["late"].append((round(end - start, 1), name, status))
        if operation["kind"] == "use_revoked_key" and is_success:
            fault["revoked"].append(
                round((operation["start"] - operation["label"]) / 1e9, 1)
            )
    for key, times in success_times.items():
        times.sort()
        for earlier, later in itertools.pairwise(times):
            fault = faults[bisect.bisect(start_times, later) - 1]
            fault["gap"] = max(
                fault["gap"],
                (
                    round(later - earlier, 1),
                    f"{key[0]}/{'read' if key[1] else 'write'}",
                ),
            )
    for fault in faults:
        is_single = len(set(fault["targets"])) <= 1 and not re.search(
            "all$|(?<!re)store|two|majority", fault["kind"]
        )
        excess_count = int(
            fault["admitted"]
            - REQUESTS_PER_SECOND * (1 + fault["recovered"] - fault["start"])
        )
        print(
            f"{fault['start']:.0f} {'SINGLE' if is_single else 'multi '} {fault['kind']} {','.join(fault['targets'][:3])} {fault['end'] - fault['start']:.0f}+"
            f"{fault['recovered'] - fault['end']:.0f}s gap={fault['gap']} slowest={fault['slowest']} errors={fault['errors'].total()}"
            + (
                f" LATE={len(fault['late'])}:{max(fault['late'])}"
                if fault["late"]
                else ""
            )
            + (f" REVOKED={max(fault['revoked'])}" if fault["revoked"] else "")
            + (f" RATE_EXCESS={excess_count}" if excess_count > 0 else "")
        )
        for message, count in fault["errors"].most_common(
            6 if is_single or "full" in fault["kind"] else 0
        ):
            print(f"      {count} x {message}")


if __name__ == "__main__":
    print_report(Path(sys.argv[1]))
