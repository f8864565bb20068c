#!/usr/bin/env bash
# Runs `logvec bench mixed` on a cluster that is kept in DIRECTORY, so that only the first run loads the data.
# The default size needs an estimated 50 GB of disk.
#
# Usage: tools/large/mixed.sh DIRECTORY [BENCH_FLAG...]
# LOGVEC is the generator (default bin/logvec), and SERVER_LOGVEC the cluster's binary. PORT is its first port.
set -euo pipefail
directory=$1 binary=${LOGVEC:-bin/logvec}
shift

mkdir -p "$directory"
rm -f "$directory/cluster/cluster.json"
"${SERVER_LOGVEC:-$binary}" up --data-dir "$directory/cluster" --port "${PORT:-8000}" --flush-age 20s \
  --deletion-delay 2s --backup-interval 0 >"$directory/up.log" 2>&1 &
supervisor_pid=$!
trap 'kill $supervisor_pid; wait' EXIT
until [ -f "$directory/cluster/cluster.json" ]; do
  kill -0 $supervisor_pid
  sleep 0.1
done
"$binary" bench mixed --cluster-dir "$directory/cluster" --state "$directory/state" --json "$directory/report.json" \
  --scale 0.036 --rate 1.3 "$@"
