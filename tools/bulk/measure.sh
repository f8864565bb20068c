#!/usr/bin/env bash
# Runs `logvec bench bulk` on a new local cluster, and adds what the load cost: CPU, disk writes and write
# amplification. Linux only; needs curl and jq.
#
# Usage: tools/bulk/measure.sh LOGVEC_BINARY [flags of logvec bench bulk]
# PROFILE_DIRECTORY, if set, receives a CPU profile of each node for seconds 15 to 25.
set -euo pipefail
binary=$1
shift
data_directory=$(mktemp -d)
"$binary" up --data-dir "$data_directory" --port "${PORT:-0}" --flush-age 20s --deletion-delay 20s >/dev/null 2>&1 &
supervisor_pid=$!
trap 'kill $supervisor_pid; wait $supervisor_pid; rm -rf "$data_directory"' EXIT
description=$data_directory/cluster.json
until [ -f "$description" ]; do
  kill -0 $supervisor_pid
  sleep 0.1
done

fetch_url() { curl --silent --header "Authorization: Bearer $(jq -r .admin_key "$description")" "$1"; }
list_nodes() { jq -r '.nodes[] | "\(.name) \(.pid) \(.metrics_url)"' "$description"; }

if [ -n "${PROFILE_DIRECTORY:-}" ]; then
  mkdir -p "$PROFILE_DIRECTORY"
  list_nodes | while read -r name _ url; do
    (sleep 15 && fetch_url "${url%/metrics}/debug/pprof/profile?seconds=10" >"$PROFILE_DIRECTORY/$name.pprof") &
  done
fi

"$binary" bench bulk --cluster-dir "$data_directory" --json "$data_directory/report.json" --large-scale 0 --audit-share 0 "$@" 2>&1

list_nodes | while read -r name pid _; do
  awk -v name="$name" '{printf "%s: %.0f+%.0f s CPU, ", name, $14 / 100, $15 / 100}' "/proc/$pid/stat"
  awk '/^write_bytes/ {bytes += $2} /^cancelled/ {bytes -= $2} END {printf "%.1f GB; ", bytes / 1e9}' "/proc/$pid/io"
done
list_nodes | while read -r _ _ url; do fetch_url "$url"; done | awk '
  { value[$1] += $2 }
  function print_mean(label, metric, labels) {
    if (value[metric "_count" labels] > 0) printf "%s %.1f ms; ", label, 1000 * value[metric "_sum" labels] / value[metric "_count" labels]
  }
  END {
    printf "\nmeans: "
    print_mean("WAL sync", "logvec_wal_sync_seconds")
    print_mean("drain", "logvec_compactor_job_seconds", "{class=\"drain\"}")
    drain_count = value["logvec_compactor_job_seconds_count{class=\"drain\"}"]
    for (i = 1; i <= split("read build commit", phases) && drain_count; i++) {
      printf "%s %.0f ms; ", phases[i], 1000 * value["logvec_compactor_phase_seconds_total{class=\"drain\",phase=\"" phases[i] "\"}"] / drain_count
    }
    print_mean("large merge", "logvec_compactor_job_seconds", "{class=\"large_merge\"}")
    flushed = value["logvec_compactor_written_bytes_total{class=\"drain\"}"]
    merged = value["logvec_compactor_written_bytes_total{class=\"large_merge\"}"]
    printf "pacing %.0f s; write amplification %.2f\n", value["logvec_shard_pacing_seconds_total"], flushed ? 1 + merged / flushed : 0
  }'
