#!/usr/bin/env bash
# Measures queries on one large collection, with two query nodes of 6 cores each. Linux only; needs 16 cores,
# curl, jq and taskset.
#
# Usage: tools/large/measure.sh load DIRECTORY ROW_COUNT
#        tools/large/measure.sh query DIRECTORY RATE:FILTERED_SHARE[:recall]...
# LOGVEC is the binary (default bin/logvec), and QUERY_LOGVEC that of the query nodes, to compare versions on the same
# data. CACHE_DIRECTORY (default DIRECTORY) holds their disk caches. DURATION is the seconds per rate (default 20).
# PROFILE_DIRECTORY, if set, receives a CPU profile per rate. QUERY_CORES, OTHER_CORES and PORT change the layout.
set -euo pipefail
mode=$1 directory=$2
shift 2
binary=${LOGVEC:-bin/logvec} duration=${DURATION:-20} description=$directory/cluster/cluster.json
core_count=$(nproc)
query_cores=${QUERY_CORES:-$((core_count - 12))-$((core_count - 1))} other_cores=${OTHER_CORES:-0-$((core_count - 13))}

mkdir -p "$directory"
rm -f "$description"
taskset -c "$other_cores" "$binary" up --data-dir "$directory/cluster" --port "${PORT:-8000}" --no-restart --flush-age 20s \
  --deletion-delay 2s --backup-interval 0 --no-fill --query-cache-bytes 256MiB --disk-cache-bytes 256MiB >/dev/null 2>&1 &
supervisor_pid=$! query_pids=()
trap 'kill "${query_pids[@]}" $supervisor_pid; wait' EXIT
until [ -f "$description" ]; do
  kill -0 $supervisor_pid
  sleep 0.1
done

run_bench() {
  taskset -c "$other_cores" "$binary" bench bulk --cluster-dir "$directory/cluster" --state "$directory/state" --json "$directory/report.json" \
    --scale 0.0001 --small-only --rate 0.0001 --warmup 0s --audit-share 0 "$@" 2>&1
}
fetch_url() { curl --silent --header "Authorization: Bearer $(jq -r .admin_key "$description")" "$1"; }
read_cpu_ticks() { for pid in "${query_pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ticks += $14 + $15} END {print ticks}'; }
read_cache_bytes() { du --summarize --total --block-size 64M "${CACHE_DIRECTORY:-$directory}"/query-? | tail -1; }

if [ "$mode" = load ]; then
  # A run ends after its duration, and the next one continues the load.
  until [ "$(jq '.rates.bulk_write_records // 0 | floor' "$directory/report.json" 2>/dev/null)" = 0 ]; do
    run_bench --bulk-records "$1" --bulk-rate 0 --bulk-query-rate 0 --duration 15s | grep '^per second'
  done
  exit
fi

for name in query-0 query-1; do
  mapfile -t arguments < <(jq -r --arg name $name '.nodes[] | select(.name == $name) | .command[1:][]' "$description")
  pid=$(jq -r --arg name $name '.nodes[] | select(.name == $name) | .pid' "$description")
  kill "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  taskset -c "$query_cores" "${QUERY_LOGVEC:-$binary}" "${arguments[@]}" --data-dir "${CACHE_DIRECTORY:-$directory}/$name" --processors 6 \
    --query-cache-bytes 8GiB --disk-cache-bytes 28GiB >/dev/null 2>&1 &
  query_pids+=($!)
done
sleep 3

# The warm-up lasts until the disk caches stop growing.
cache_bytes=
until [ "$cache_bytes" = "$(read_cache_bytes)" ]; do
  cache_bytes=$(read_cache_bytes)
  run_bench --bulk-records 1 --bulk-query-rate 20 --duration 8s >/dev/null || true
done

for scenario in "$@"; do
  IFS=: read -r rate filtered_share recall <<<"$scenario"
  if [ -n "${PROFILE_DIRECTORY:-}" ]; then
    url=$(jq -r '.nodes[] | select(.name == "query-0") | .metrics_url' "$description")
    (sleep 3 && fetch_url "${url%/metrics}/debug/pprof/profile?seconds=5" >"$PROFILE_DIRECTORY/$rate-$filtered_share.pprof") &
  fi
  start_ticks=$(read_cpu_ticks)
  run_bench --bulk-records 1 --bulk-query-rate "$rate" --filtered-share "$filtered_share" --duration "${duration}s" ${recall:+--audit-share 0.001} |
    awk -v name="$scenario" '/^bulk_query / {printf "%s: %s/s, p50 %s, p99 %s, p99.9 %s ms, %s failed; ", name, $2, $3, $4, $5, $7} /^recall: ./ || /WRONG/ {printf "%s; ", $0}'
  awk -v ticks=$(($(read_cpu_ticks) - start_ticks)) -v count=$((rate * duration)) 'BEGIN {printf "%.2f ms of CPU per offered query\n", 10 * ticks / count}'
done
