#!/usr/bin/env bash
# Measures queries on one large collection, each beside one write, with two query nodes of 8 cores each. Linux only;
# needs 20 cores, curl, jq and taskset.
#
# Usage: tools/large/measure.sh load DIRECTORY ROW_COUNT [BENCH_FLAG...]
#        tools/large/measure.sh query DIRECTORY RATE:FILTERED_SHARE:RESULT_COUNT[:recall]...
# LOGVEC is the binary (default bin/logvec), and QUERY_LOGVEC that of the query nodes, to compare versions on the same
# data. CACHE_DIRECTORY (default DIRECTORY) holds their disk caches, of DISK_CACHE_BYTES each (default 28GiB).
# DURATION is the seconds per rate (default 20). PROFILE_DIRECTORY, if set, receives a CPU profile per scenario.
# QUERY_CORES, OTHER_CORES and PORT change the layout.
set -euo pipefail
mode=$1 directory=$2
shift 2
binary=${LOGVEC:-bin/logvec} duration=${DURATION:-20} description=$directory/cluster/cluster.json
core_count=$(nproc)
query_cores=${QUERY_CORES:-$((core_count - 16))-$((core_count - 1))} other_cores=${OTHER_CORES:-0-$((core_count - 17))}

mkdir -p "$directory"
if [ "$mode" = load ]; then
  other_cores=$other_cores,$query_cores
  printf '%s\n' --large-scale "$(awk "BEGIN {print $1 / 1e8}")" "${@:2}" >"$directory/flags"
fi
mapfile -t data_flags <"$directory/flags"
rm -f "$description"
taskset -c "$other_cores" "$binary" up --data-dir "$directory/cluster" --port "${PORT:-8000}" --no-restart --flush-age 20s \
  --deletion-delay 2s --backup-interval 0 --no-fill --query-cache-bytes 1GiB --disk-cache-bytes 256MiB >/dev/null 2>&1 &
supervisor_pid=$! query_pids=()
trap 'kill "${query_pids[@]}" $supervisor_pid; wait' EXIT
until [ -f "$description" ]; do
  kill -0 $supervisor_pid
  sleep 0.1
done

run_bench() {
  taskset -c "$other_cores" "$binary" bench fleet --cluster-dir "$directory/cluster" --state "$directory/state" --json "$directory/report.json" \
    --fleet-collections 1 --warmup 0s --audit-share 0 "${data_flags[@]}" "$@" 2>&1
}
fetch_url() { curl --silent --header "Authorization: Bearer $(jq -r .admin_key "$description")" "$@"; }
# read_counters prints a name and a value per line. The values of one name are to be added.
read_counters() {
  for index in 0 1; do awk -v node=$index '{print "ticks" node, $14 + $15; print "faults", $12}' "/proc/${query_pids[index]}/stat"; done
  jq -r '.nodes[] | select(.name | test("^(query|compactor)")) | .metrics_url' "$description" | while read -r url; do fetch_url "$url"; done |
    sed -n 's/^logvec_compactor_written_bytes_total.*merge"}/merged/p; s/^logvec_query_//p'
}
read_cache_bytes() { du --summarize --total --block-size 64M "${CACHE_DIRECTORY:-$directory}"/query-? | tail -1; }

if [ "$mode" = load ]; then
  run_bench --rate 0 --duration 1s | grep '^per second'
  exit
fi

for name in query-0 query-1; do
  mapfile -t arguments < <(jq -r --arg name $name '.nodes[] | select(.name == $name) | .command[1:][]' "$description")
  pid=$(jq -r --arg name $name '.nodes[] | select(.name == $name) | .pid' "$description")
  kill "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  taskset -c "$query_cores" "${QUERY_LOGVEC:-$binary}" "${arguments[@]}" --data-dir "${CACHE_DIRECTORY:-$directory}/$name" --processors 8 \
    --query-cache-bytes 8GiB --disk-cache-bytes "${DISK_CACHE_BYTES:-28GiB}" >"$directory/$name.log" 2>&1 &
  query_pids+=($!)
done
mapfile -t metrics_urls < <(jq -r '.nodes[] | select(.name | startswith("query-")) | .metrics_url' "$description")
sleep 3

# The warm-up lasts until the disk caches stop growing.
cache_bytes=
until [ "$cache_bytes" = "$(read_cache_bytes)" ]; do
  cache_bytes=$(read_cache_bytes)
  run_bench --rate 0.005 --duration 8s >/dev/null || true
done

for scenario in "$@"; do
  IFS=: read -r rate filtered_share result_count recall <<<"$scenario"
  if [ -n "${PROFILE_DIRECTORY:-}" ]; then
    (sleep 8 && fetch_url "${metrics_urls[0]%/metrics}/debug/pprof/profile?seconds=5" >"$PROFILE_DIRECTORY/$scenario.pprof") &
  fi
  read_counters >"$directory/counters"
  run_bench --rate "${rate}e-3" --filtered-share "$filtered_share" --results "$result_count" --duration "${duration}s" ${recall:+--audit-share 0.0001} |
    tee "$directory/$scenario.log" | awk -v name="$scenario" '
      /^query / && NF > 3 {printf "%s: %s/s, p50 %s, p99 %s, p99.9 %s ms, %s failed; ", name, $2, $3, $4, $5, $7}
      /^write / {printf "write p99 %s ms; ", $4}
      /^recall: ./ || /WRONG/ {printf "%s; ", $0}'
  read_counters | awk -v count=$((rate * duration)) '
    NR == FNR {change[$1] -= $2; next}
    {change[$1] += $2; total[$1] += $2}
    END {
      printf "CPU %.1f + %.1f ms per offered query; views %.0f MB; %d major faults, %d hedges, %d repeated rounds, %.0f MB merged\n",
        10 * change["ticks0"] / count, 10 * change["ticks1"] / count, total["view_bytes"] / 1e6, change["faults"], change["hedges_total"],
        change["scatter_rounds_total"] - change["scatters_total"], change["merged"] / 1e6
    }' "$directory/counters" -
done
