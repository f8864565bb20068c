#!/usr/bin/env bash
# Runs a benchmark cluster in network namespaces whose links are limited per pair of hosts, and injects faults. Needs root.
#
# Usage: run_faults.sh OUTPUT_DIRECTORY SECOND:ACTION[=SERVER_INDEX]... SECOND:end
# Actions: kill; stall, for 40 ms of every 80 during 15 s.
# Required: LOGVEC_BINARY. Optional: SERVER_COUNT, STORE_COUNT, LINK_MBIT, SERVER_FLAGS and BENCH_FLAGS.
set -eu
if [[ $$ != 1 ]]; then # All processes, links and data end with these namespaces.
  exec unshare --net --mount --pid --mount-proc --kill-child bash "$0" "$@"
fi
output_directory=$1 events=("${@:2}") data_directory=/run/logvec
server_count=${SERVER_COUNT:-9} store_count=${STORE_COUNT:-6} warmup_seconds=10
SERVER_HOSTS=$(seq -f 10.0.0.%g 10 $((9 + server_count)))
STORE_HOSTS=$(seq -f 10.0.0.%g 100 $((99 + store_count)))
export SERVER_HOSTS STORE_HOSTS LOGVEC_CREDENTIALS_DIR=$data_directory/credentials
export SERVER_FLAGS="--backup-interval 0 --flush-age 20s --deletion-delay 20s ${SERVER_FLAGS:---processors 8 --wal-bytes 4GiB --query-cache-bytes 4GiB}"

create_host() {
  local host=$1 peer
  ip netns add "$host"
  ip link add name "host${host##*.}" up master bridge0 mtu 9000 type veth peer name eth0 mtu 9000 netns "$host"
  printf '%s\n' "address add $host/24 dev eth0" "link set eth0 up" "link set lo up" | ip -n "$host" -batch -
  {
    echo "qdisc add dev eth0 root handle 1: htb"
    for peer in $SERVER_HOSTS $STORE_HOSTS; do
      echo "class add dev eth0 parent 1: classid 1:${peer##*.} htb rate ${LINK_MBIT:-400}mbit burst 64k cburst 64k quantum 9014"
      echo "filter add dev eth0 parent 1: protocol ip u32 match ip dst $peer flowid 1:${peer##*.}"
    done
  } | tc -n "$host" -batch -
}

inject_fault() {
  local pid
  pid=$(<"$output_directory/10.0.0.$((10 + $2))/logvec.pid")
  case $1 in
  kill) kill -KILL "$pid" ;;
  stall) for _ in {1..180}; do kill -STOP "$pid" && sleep 0.04 && kill -CONT "$pid" && sleep 0.04; done ;;
  *) echo "action=$1: expected kill, stall or end" >&2 ;;
  esac
}

mount -t tmpfs -o size=90% tmpfs /run
mkdir -p "$data_directory" "$output_directory"
ip link set lo up
ip link add name bridge0 up mtu 9000 type bridge
ip address add 10.0.0.1/24 dev bridge0
"$LOGVEC_BINARY" init >/dev/null
for host in $STORE_HOSTS $SERVER_HOSTS; do
  create_host "$host"
  ip netns exec "$host" "$(dirname "$0")/start_host.sh" "$host" "$data_directory/$host" "$output_directory/$host"
done
for host in $SERVER_HOSTS; do
  curl --noproxy '*' -fs --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null "http://$host:7001/readyz"
done
: >"$output_directory/bench.log"
LOGVEC_ADMIN_KEY=$(<"$LOGVEC_CREDENTIALS_DIR/admin-key") "$LOGVEC_BINARY" bench --route --small-only \
  --endpoint "$(printf 'http://%s:7001\n' $SERVER_HOSTS | paste -sd,)" --warmup "${warmup_seconds}s" --duration "${events[-1]%%:*}s" \
  --json "$output_directory/report.json" ${BENCH_FLAGS:---scale 0.02 --mean-size 40 --rate 0.375} >>"$output_directory/bench.log" 2>&1 &
bench_pid=$!
until grep -q 'p99' "$output_directory/bench.log"; do # The first line with latencies follows 5 s of traffic.
  kill -0 $bench_pid
  sleep 0.05
done
sleep $((warmup_seconds - 5))
date +%s >"$output_directory/start_time"
for event in "${events[@]::${#events[@]}-1}"; do
  IFS=':=' read -r second action server_index <<<"$event"
  sleep "$second" && inject_fault "$action" "$server_index" &
done
wait $bench_pid
