#!/usr/bin/env bash
# Performs this host's part of a step of a benchmark on several hosts. Run the same step on every host at once.
# The HTTP API has no TLS, so use a private network.
#
# Usage: run_host.sh HOST DATA_DIRECTORY OUTPUT_DIRECTORY STEP
# Steps: start                                          Starts the host's process, its sampler and its floor relay.
#        load DATASET [BENCH_ARGUMENT...]               Loads a data set, and keeps those arguments for its runs.
#        measure RUN START_TIME EVENTS [BENCH_ARGUMENT...]
#                                                       Sends the traffic of all data sets from that Unix time, with faults.
#        stop
# EVENTS is a list of SECOND:ACTION[=TARGET] with commas, which ends with SECOND:end. A TARGET is the index of a host
# in SERVER_HOSTS and POOL_HOSTS, or a zone such as zone-1. The actions are:
#   kill, start
#   restart   Waits until the servers of the other zones are ready, sends SIGTERM, and starts the process after its exit.
#   stall     Stops the process for 40 ms of every 80, during 15 s.
# Any other action only starts a phase of the report. The caller injects faults of the network.
#
# Required: LOGVEC_BINARY, LOGVEC_CREDENTIALS_DIR, and the lists SERVER_HOSTS (the founders), STORE_HOSTS and GENERATOR_HOSTS.
# Optional: POOL_HOSTS, SERVER_FLAGS, POOL_FLAGS, BENCH_BINARY, LISTEN_HOST, and RPC_PORT, which four more ports follow.
set -eu
host=$1 data_directory=$2 output_directory=$3 step=$4
shift 4
listen_host=${LISTEN_HOST:-0.0.0.0} rpc_port=${RPC_PORT:-7000} bench_binary=${BENCH_BINARY:-$LOGVEC_BINARY}
http_port=$((rpc_port + 1)) metrics_port=$((rpc_port + 2)) query_port=$((rpc_port + 3)) floor_port=$((rpc_port + 4))
node_hosts="$SERVER_HOSTS ${POOL_HOSTS:-}"
readiness_timeout_seconds=120

# find_index HOSTS prints this host's position in HOSTS, or fails.
find_index() {
  local index=0 member
  for member in $1; do
    if [[ $member == "$host" ]]; then echo $index && return; fi
    index=$((index + 1))
  done
  return 1
}

has_role() { find_index "$1" >/dev/null; }

# join_hosts HOSTS TEMPLATE replaces %h with each host, and %z with its zone: its position modulo 3.
join_hosts() {
  local result="" index=0 member item
  for member in $1; do
    item=${2//%h/$member}
    result+=",${item//%z/zone-$((index % 3))}"
    index=$((index + 1))
  done
  echo "${result#,}"
}

node_index=$(find_index "$node_hosts") && zone=zone-$((node_index % 3)) || zone=""

start_process() {
  "${@:2}" >>"$output_directory/$1.log" 2>&1 &
  echo $! >"$output_directory/$1.pid"
}

# signal_process NAME SIGNAL fails if the process has exited.
signal_process() { kill "-$2" "$(<"$output_directory/$1.pid")" 2>/dev/null; }

# An exited process stays a zombie if this host's init does not reap it. It holds its ports until its last thread has ended.
wait_for_exit() { while ps -L -o stat= -p "$(<"$output_directory/$1.pid")" | grep -qv '^Z'; do sleep 0.05; done; }

record_event() { echo "$(date +%s.%3N) $*" >>"$output_directory/events.log"; }

start_logvec() {
  local server_flags=(--name "$host" --zone "$zone" --data-dir "$data_directory" --listen "$listen_host:$rpc_port"
    --query-listen "$listen_host:$query_port" --advertise "$host:$rpc_port" --http-listen "$listen_host:$http_port"
    --metrics-listen "$listen_host:$metrics_port")
  if has_role "$STORE_HOSTS"; then
    start_process logvec "$bench_binary" objectstore --data-dir "$data_directory" --listen "$listen_host:$rpc_port"
  elif has_role "$SERVER_HOSTS"; then
    start_process logvec "$LOGVEC_BINARY" server "${server_flags[@]}" ${SERVER_FLAGS:-} \
      --initial-cluster "$(join_hosts "$SERVER_HOSTS" "%h=%h:$rpc_port@%z")"
  elif has_role "${POOL_HOSTS:-}"; then
    start_process logvec "$LOGVEC_BINARY" server --pool "${server_flags[@]}" ${POOL_FLAGS:-}
  fi
}

# wait_until_ready HOST... fails if one of them is not ready within readiness_timeout_seconds.
wait_until_ready() {
  local member deadline=$((SECONDS + readiness_timeout_seconds))
  for member in "$@"; do
    until curl --noproxy '*' -fs --max-time 1 -o /dev/null "http://$member:$metrics_port/readyz"; do
      ((SECONDS < deadline)) || { record_event "host=$member is not ready" && return 1; }
      sleep 0.2
    done
  done
}

restart_logvec() {
  wait_until_ready $(join_hosts "$node_hosts" "%h %z" | tr , '\n' | awk -v zone="$zone" '$2 != zone { print $1 }')
  record_event terminated && signal_process logvec TERM
  wait_for_exit logvec
  record_event exited && start_logvec
  wait_until_ready "$host" && record_event ready
}

inject_fault() {
  case $1 in
  kill) signal_process logvec KILL ;;
  start) start_logvec ;;
  restart) restart_logvec ;;
  stall) for _ in {1..180}; do signal_process logvec STOP && sleep 0.04 && signal_process logvec CONT && sleep 0.04; done ;;
  esac
}

sleep_until() { sleep "$(awk -v due="$1" -v now="$(date +%s.%N)" 'BEGIN { print (due > now ? due - now : 0) }')"; }

# run_generator NAME DATASET [BENCH_ARGUMENT...] writes NAME.log and NAME.json.
run_generator() {
  local dataset_arguments
  mapfile -t dataset_arguments <"$data_directory/$2.arguments"
  LOGVEC_ADMIN_KEY=$(<"$LOGVEC_CREDENTIALS_DIR/admin-key") "$bench_binary" bench --route \
    --endpoint "$(join_hosts "$SERVER_HOSTS" "http://%h:$http_port")" --floor-relays "$(join_hosts "$SERVER_HOSTS" "http://%h:$floor_port")" \
    --copies "$(wc -w <<<"$GENERATOR_HOSTS")" --copy "$(find_index "$GENERATOR_HOSTS")" --state "$data_directory/$2.state" \
    --json "$output_directory/$1.json" "${dataset_arguments[@]}" "${@:3}" >"$output_directory/$1.log" 2>&1
}

# measure_run RUN START_TIME EVENTS [BENCH_ARGUMENT...]
measure_run() {
  local event second action target phases="" pids=() path dataset pid
  for event in ${3//,/ }; do
    IFS=':=' read -r second action target <<<"$event"
    [[ $action == end ]] && phases+="$second:end" || phases+="$second:mark,"
    if [[ -n $zone && ($target == "$zone" || $target == "$node_index") ]]; then
      (sleep_until $(($2 + second)) && record_event "$action" && inject_fault "$action") &
      pids+=($!)
    fi
  done
  if has_role "$GENERATOR_HOSTS"; then
    for path in "$data_directory"/*.arguments; do
      dataset=$(basename "$path" .arguments)
      run_generator "$1.$dataset" "$dataset" --start-time "$2" --scenario "$phases" --interval-seconds 5 --audit-share 0 "${@:4}" &
      pids+=($!)
    done
  fi
  for pid in "${pids[@]}"; do wait "$pid"; done
}

ulimit -n "$(ulimit -Hn)"
mkdir -p "$output_directory"
LOGVEC_SEEDS=$(join_hosts "$SERVER_HOSTS" "%h:$rpc_port")
LOGVEC_S3_ENDPOINTS=$(join_hosts "$STORE_HOSTS" "http://%h:$rpc_port")
export LOGVEC_SEEDS LOGVEC_S3_ENDPOINTS LOGVEC_ALLOW_PLAIN_HTTP=true
case $step in
start)
  start_logvec
  start_process sampler python3 "$(dirname "$0")/sample_host.py" "$output_directory" "${listen_host/0.0.0.0/127.0.0.1}:$metrics_port"
  if has_role "$SERVER_HOSTS"; then
    start_process floor "$bench_binary" bench floor --listen "$listen_host:$floor_port" \
      --peers "$(join_hosts "$(printf '%s\n' $SERVER_HOSTS | grep -Fxv "$host")" "http://%h:$floor_port")"
  fi
  ;;
load)
  has_role "$GENERATOR_HOSTS" || exit 0
  wait_until_ready $node_hosts
  mkdir -p "$data_directory"
  printf '%s\n' "${@:2}" >"$data_directory/$1.arguments"
  run_generator "load.$1" "$1" --rate 0.001 --warmup 0s --duration 1s --audit-share 0
  ;;
measure) measure_run "$@" ;;
stop)
  for name in logvec floor sampler; do
    if [[ -f $output_directory/$name.pid ]] && signal_process $name KILL; then wait_for_exit $name; fi
    rm -f "$output_directory/$name.pid"
  done
  ;;
*) echo "step=$step: expected start, load, measure or stop" >&2 && exit 2 ;;
esac
