#!/usr/bin/env bash
# Runs a benchmark cluster in network namespaces with limited links, injects faults, and prints the report. Needs root and nft.
#
# Usage: run_faults.sh OUTPUT_DIRECTORY SCENARIO
# A SCENARIO is zone-loss, zone-restart, slow-machine, or the EVENTS of run_host.sh. This script adds these actions:
#   silence=ZONE   Drops all packets between that zone's servers and the other hosts, until the action heal.
#   slow=INDEX     Stalls that server as the action stall does, and quarters what its host can send meanwhile.
# Required: LOGVEC_BINARY.
# Optional: BENCH_BINARY, SERVER_COUNT, STORE_COUNT, SERVER_FLAGS, BENCH_FLAGS, and the limits of what a host sends:
# LINK_MBIT to each server or store, and HOST_MBIT in all.
set -eu
if [[ $$ != 1 ]]; then # All processes, links and data end with these namespaces.
  exec unshare --net --mount --pid --mount-proc --kill-child bash "$0" "$@"
fi
declare -A scenarios=(
  [zone-loss]="10:silence=zone-1,70:heal,130:end"
  [zone-restart]="10:restart=zone-0,55:restart=zone-1,100:restart=zone-2,145:end"
  [slow-machine]="10:slow=1,25:slow=1,40:mark,60:end"
)
output_directory=$1 events=${scenarios[$2]:-$2} data_directory=/run/logvec script_directory=$(dirname "$0")
server_count=${SERVER_COUNT:-9} store_count=${STORE_COUNT:-6} host_mbit=${HOST_MBIT:-1200} warmup_seconds=10 slow_seconds=15
SERVER_HOSTS=$(seq -f 10.0.0.%g 10 $((9 + server_count)))
STORE_HOSTS=$(seq -f 10.0.0.%g 100 $((99 + store_count)))
export SERVER_HOSTS STORE_HOSTS GENERATOR_HOSTS=10.0.0.2 LOGVEC_CREDENTIALS_DIR=$data_directory/credentials
export SERVER_FLAGS="--backup-interval 0 --flush-age 20s --deletion-delay 20s ${SERVER_FLAGS:---processors 8 --wal-bytes 4GiB --query-cache-bytes 4GiB}"
all_hosts="$STORE_HOSTS $SERVER_HOSTS $GENERATOR_HOSTS"
class_options="burst 64k cburst 64k quantum 9014"

create_host() {
  ip netns add "$1"
  ip link add name "host${1##*.}" up master bridge0 mtu 9000 type veth peer name eth0 mtu 9000 netns "$1"
  printf '%s\n' "address add $1/24 dev eth0" "link set eth0 up" "link set lo up" | ip -n "$1" -batch -
}

limit_links() {
  local peer
  {
    echo "qdisc add dev eth0 root handle 1: htb default 2"
    echo "class add dev eth0 parent 1: classid 1:1 htb rate ${host_mbit}mbit $class_options"
    echo "class add dev eth0 parent 1:1 classid 1:2 htb rate 1mbit ceil ${host_mbit}mbit $class_options"
    for peer in $SERVER_HOSTS $STORE_HOSTS; do
      echo "class add dev eth0 parent 1:1 classid 1:${peer##*.} htb rate 1mbit ceil ${LINK_MBIT:-400}mbit $class_options"
      echo "filter add dev eth0 parent 1: protocol ip u32 match ip dst $peer flowid 1:${peer##*.}"
    done
  } | tc -n "$1" -batch -
}

set_host_rate() { tc -n "10.0.0.$((10 + $1))" class change dev eth0 parent 1: classid 1:1 htb rate "$2mbit" $class_options; }

# The receiver drops the packets, because a sender's filter would give the sending process an error.
silence_zone() {
  local members host operator
  members=$(seq -f 10.0.0.%g $((10 + ${1#zone-})) 3 $((9 + server_count)) | paste -sd,)
  for host in $all_hosts; do
    [[ ,$members, == *,$host,* ]] && operator='!=' || operator='=='
    ip netns exec "$host" nft "add table ip faults; add chain ip faults input { type filter hook input priority 0; };
      add rule ip faults input iifname eth0 ip saddr $operator { $members } drop"
  done
}

inject_network_fault() {
  local host
  case $1 in
  silence) silence_zone "$2" ;;
  heal) for host in $all_hosts; do ip netns exec "$host" nft flush ruleset; done ;;
  slow) set_host_rate "$2" $((host_mbit / 4)) && sleep $((slow_seconds - 1)).9 && set_host_rate "$2" "$host_mbit" ;;
  esac
}

# run_step STEP [ARGUMENT...] runs a step of run_host.sh on every host.
run_step() {
  local host pid pids=()
  for host in $all_hosts; do
    ip netns exec "$host" "$script_directory/run_host.sh" "$host" "$data_directory/$host" "$output_directory/$host" "$@" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

mount -t tmpfs -o size=90% tmpfs /run
mkdir -p "$data_directory" "$output_directory"
ip link add name bridge0 up mtu 9000 type bridge
"$LOGVEC_BINARY" init >/dev/null
for host in $all_hosts; do create_host "$host"; done
for host in $STORE_HOSTS $SERVER_HOSTS; do limit_links "$host"; done
run_step start
run_step load small --small-only ${BENCH_FLAGS:---scale 0.02 --mean-size 40 --rate 0.375}
delay_seconds=$((warmup_seconds + 5))
start_time=$(($(date +%s) + delay_seconds))
for event in ${events//,/ }; do
  IFS=':=' read -r second action target <<<"$event"
  sleep $((delay_seconds + second)) && inject_network_fault "$action" "$target" &
done
run_step measure run $start_time "${events//:slow=/:stall=}" --warmup "${warmup_seconds}s" ${BENCH_FLAGS:-}
"$script_directory/report_run.py" "$output_directory" run | tee "$output_directory/report.txt"
