#!/usr/bin/env bash
# Runs one routed trial against a cell of three servers, and prints its result and where the servers' CPU time went.
#
# Usage: tools/peerbench/profile.sh STEPS_PER_SECOND SECONDS [PEERBENCH_FLAG...]
# It needs perf, and takes the environment variables of compare.sh.
set -euo pipefail

if (($# < 2)); then
  sed -n '2,5s/^# \?//p' "$0" >&2
  exit 2
fi
tool_directory=$(dirname "$0")
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
export SERVER_CORES=${SERVER_CORES:-0-7} CLIENT_CORES=${CLIENT_CORES:-8-27} LOGVEC_FLAGS="--servers 3 --wal-bytes 8GiB ${LOGVEC_FLAGS:-}"
report=$output_directory/report.jsonl

"$tool_directory/compare.sh" logvec -- -load-workers 64 -route -connections 256 -fixed-rate -start-rate "$1" -confirm-duration "$2s" "${@:3}" >"$report" &
trial_pid=$!
until grep -qs first_query "$report"; do
  kill -0 "$trial_pid"
  sleep 0.2
done
perf record -q -e cpu-clock:I -F 199 -g -C "$SERVER_CORES" -o "$output_directory/perf.data" -- sleep "$2"
perf script -i "$output_directory/perf.data" -F comm,ip,sym 2>/dev/null | "$tool_directory/areas.py"
wait "$trial_pid"
grep -o '"late_queries_by_second":{[^}]*}' "$report" | tr -d '"' | cut -c1-300
"$tool_directory/summarize.py" <"$report" | grep -E '^fixed|totals'
