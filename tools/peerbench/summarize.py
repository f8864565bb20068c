#!/usr/bin/env python3
"""Prints one short line for each trial and result in the JSON Lines of peerbench on standard input."""

import json
import sys

TRIAL_FORMAT = (
    "{event} {offered_steps_per_s:.0f}/s passed={passed} done={queries_per_s:.0f}/s "
    "query={query_p50_ms:.1f}/{query_p99_ms:.1f}/{query_p999_ms:.0f}"
    " write={write_p50_ms:.1f}/{write_p99_ms:.1f}/{write_p999_ms:.0f} ms"
    " cpu={server_cpu_s_per_1000_steps} ms/step cores={server_cores:.1f}"
    " client={client_cores:.1f} pss={pss_mib:.0f} errors={errors} {first_error:.150}"
)

for line in sys.stdin:
    report = json.loads(line)
    if report["event"] in ("search", "confirm", "fixed"):
        print(TRIAL_FORMAT.format_map(report), flush=True)
    elif report["event"] in ("system", "result", "totals", "recall"):
        print(" ".join(f"{name}={value}" for name, value in report.items()), flush=True)
