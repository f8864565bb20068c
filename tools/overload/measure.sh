#!/usr/bin/env bash
# Offers each rate in turn to one cluster, and prints its useful throughput, latencies and memory.
#
# Usage: tools/overload/measure.sh RATE...
# A RATE of 0.1 is 5,000 queries and 5,000 writes per second. SERVER_CORES (0-3), CLIENT_CORES (8-23), PORT (18200),
# DURATION (20s), LOGVEC and LOGVEC_FLAGS are read from the environment. The exit status is 1 after a wrong answer.
set -euo pipefail

if (($# == 0)); then
  sed -n '2,6s/^# \?//p' "$0" >&2
  exit 2
fi
work_directory=$(mktemp -d "${TMPDIR:-/tmp}/overload.XXXXXX")
logvec=${LOGVEC:-$work_directory/logvec}
[[ -x $logvec ]] || (cd "$(dirname "$0")/../.." && CGO_ENABLED=0 go build -o "$logvec" ./cmd/logvec)
read -ra up_flags <<<"${LOGVEC_FLAGS:-}"
taskset -c "${SERVER_CORES:-0-3}" "$logvec" up --data-dir "$work_directory/data" --port "${PORT:-18200}" \
  --flush-age 20s --deletion-delay 20s "${up_flags[@]}" >"$work_directory/server.log" 2>&1 &
server_pid=$!
trap 'kill $server_pid; wait $server_pid || true; rm -rf "$work_directory"' EXIT
until [[ -s $work_directory/data/cluster.json ]]; do
  kill -0 $server_pid || { cat "$work_directory/server.log" >&2 && exit 1; }
  sleep 0.2
done

for rate; do
  taskset -c "${CLIENT_CORES:-8-23}" "$logvec" bench --cluster-dir "$work_directory/data" --state "$work_directory/state" \
    --scale 0.001 --small-only --audit-share 0 --rate "$rate" --warmup 4s --duration "${DURATION:-20s}" \
    --json "$work_directory/report.json" >"$work_directory/bench.log" 2>&1 || { tail "$work_directory/bench.log" >&2 && exit 1; }
  python3 "$(dirname "$0")/summarize_overload.py" <"$work_directory/report.json"
done
