#!/bin/bash
# Measures `logvec bench wake` on a local cluster with three query nodes (docs/operations/many-collections.md). Needs jq and curl.
#
# Usage: tools/wake.sh BINARY DIRECTORY SCENARIO...
#
#   load                     create the data set, which every later call copies
#   empty, empty-kill        4% of the full workload with empty disk caches; -kill also kills a query node as the burst begins
#   excess, excess-kill      the same with five times the burst
#   store, disk              200 cold queries per second with little other traffic, with empty and with full disk caches
#   full                     the workload of empty with full disk caches
set -euo pipefail
binary=$(realpath "$1") directory=$2
shift 2
data=$directory/data
port=${PORT:-8000}

start_cluster() {
	rm -f "$data/cluster.json"
	"$binary" up --data-dir "$data" --port "$port" --query-nodes 3 --no-restart --flush-age 10s --wal-bytes 256MiB "$@" >"$directory/up.log" 2>&1 &
	cluster_pid=$!
	until [ -f "$data/cluster.json" ]; do kill -0 "$cluster_pid"; sleep 0.1; done
}

stop_cluster() {
	kill "$cluster_pid"
	wait "$cluster_pid" || true
	cluster_pid=
}
trap '[ -z "${cluster_pid:-}" ] || stop_cluster' EXIT

list_query_nodes() { jq -r ".nodes[] | select(.role == \"query\") | .$1" "$data/cluster.json"; }

run_bench() {
	"$binary" bench "$@" --cluster-dir "$data" --state "$data/state" --scale 0.01 --large-scale 0 --audit-share 0 \
		--json "$directory/report.json" >"$directory/report.txt" 2>&1
}

# run_wake prints p50, p99 and the failures of each kind of request. Its arguments are the rate and the wake factor.
run_wake() {
	run_bench wake --rate "$1" --wake-factor "$2" --warmup 4s --duration 10s
	awk -v scenario="$scenario" 'NF >= 7 && $1 ~ /^(query|query_from_memory|wake_query|wake_query_from_[do].*|write)$/ { line = line sprintf(" %s %s/%s x%s;", $1, $3, $4, $7) }
		END { print scenario ":" line }' "$directory/report.txt"
}

wait_for_fill() {
	local previous_bytes=none cached_bytes=
	until [ "$cached_bytes" = "$previous_bytes" ]; do
		previous_bytes=$cached_bytes
		sleep 4
		cached_bytes=$(list_query_nodes metrics_url | xargs curl -s | grep '^logvec_blob_cache_bytes')
	done
}

mkdir -p "$directory"
if [ "$1" = load ]; then
	start_cluster --no-fill
	run_bench agents --rate 0.001 --warmup 0s --duration 12s
	stop_cluster
	rm -rf "$data"/query-*
	mv "$data" "$directory/loaded"
	exit
fi

rm -rf "$data"
cp -a "$directory/loaded" "$data"
for scenario; do
	case $scenario in disk | full) ;; *) rm -rf "$data"/query-* ;; esac
	sync
	start_cluster
	case $scenario in
	*-kill) (sleep 4 && kill -9 "$(list_query_nodes pid | head -n 1)") & ;;
	disk | full) wait_for_fill && sync ;;
	esac
	case $scenario in
	empty* | full) run_wake 0.04 4 ;;
	excess*) run_wake 0.04 20 ;;
	store | disk) run_wake 0.004 2 ;;
	*) echo "unknown scenario=$scenario" >&2 && exit 2 ;;
	esac
	stop_cluster
done
