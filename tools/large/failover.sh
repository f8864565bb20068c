#!/usr/bin/env bash
# Loads large collections on a new local cluster under queries. It then kills the query node that holds most of them, and
# prints the latency of the queries through the other nodes. Linux only; needs curl and jq.
#
# Usage: tools/large/failover.sh LOGVEC_BINARY WORKLOAD [flags of logvec bench]
# UP_FLAGS holds further flags of `logvec up`. LOAD_SECONDS (default 40) is the length of the first run, which must cover
# a bulk load. The second lasts KILL_SECONDS (default 15), and the kill comes after KILL_DELAY (default 5) of them.
# AUDIT_SHARE (default 0) above 0 also measures recall after it.
set -euo pipefail
binary=$1
shift
directory=$(mktemp -d)
read -ra up_flags <<<"${UP_FLAGS:-}"
"$binary" up --data-dir "$directory" --port 0 --no-restart --flush-age 20s --deletion-delay 20s "${up_flags[@]}" >/dev/null 2>&1 &
supervisor_pid=$!
trap 'kill $supervisor_pid; wait $supervisor_pid; rm -rf "$directory"' EXIT
description=$directory/cluster.json
until [ -f "$description" ]; do
  kill -0 $supervisor_pid
  sleep 0.1
done
LOGVEC_ADMIN_KEY=$(jq -r .admin_key "$description")
export LOGVEC_ADMIN_KEY

# list_query_nodes prints the MB of views, the name and the PID of each query node but the first, which gets the requests.
list_query_nodes() {
  jq -r '[.nodes[] | select(.role == "query")][1:][] | "\(.name) \(.pid) \(.metrics_url)"' "$description" | while read -r name pid url; do
    curl --silent --header "Authorization: Bearer $LOGVEC_ADMIN_KEY" "$url" | awk -v node="$name $pid" '/^logvec_query_view_bytes/ {printf "%.0f %s\n", $2 / 1e6, node}'
  done | sort --numeric-sort
}
run_bench() {
  "$binary" bench "$@" --endpoint "$(jq -r '.endpoints[0]' "$description")" --state "$directory/state" --json /dev/null \
    --metrics "$(jq -r '.nodes | unique_by(.pid) | map("\(.name | sub("-[0-9]+.*"; ""))=\(.metrics_url)") | join(",")' "$description")" 2>&1
}

run_bench "$@" --duration "${LOAD_SECONDS:-40}s" --audit-share 0
echo "MB of views: $(list_query_nodes | cut -d ' ' -f 1 | xargs)"
(sleep "${KILL_DELAY:-5}" && kill -KILL "$(list_query_nodes | tail -1 | cut -d ' ' -f 3)") &
run_bench "$@" --warmup 0s --duration "${KILL_SECONDS:-15}.1s" --audit-share "${AUDIT_SHARE:-0}"
