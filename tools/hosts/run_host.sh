#!/usr/bin/env bash
# Starts this host's process of a benchmark cluster, and a sampler. The HTTP API has no TLS, so use a private network.
#
# Usage: start_host.sh HOST DATA_DIRECTORY OUTPUT_DIRECTORY
# Required: LOGVEC_BINARY, LOGVEC_CREDENTIALS_DIR, and the host lists SERVER_HOSTS (the founders) and STORE_HOSTS.
# Optional: POOL_HOSTS, SERVER_FLAGS, POOL_FLAGS, LISTEN_HOST, and RPC_PORT, which the HTTP, metrics and query ports follow.
set -eu
host=$1 data_directory=$2 output_directory=$3
listen_host=${LISTEN_HOST:-0.0.0.0} rpc_port=${RPC_PORT:-7000}
metrics_address=$listen_host:$((rpc_port + 2))

has_role() { [[ " $(echo $1) " == *" $host "* ]]; }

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

start_process() {
  "${@:2}" >>"$output_directory/$1.log" 2>&1 &
  echo $! >"$output_directory/$1.pid"
}

ulimit -n "$(ulimit -Hn)"
mkdir -p "$output_directory"
LOGVEC_SEEDS=$(join_hosts "$SERVER_HOSTS" "%h:$rpc_port")
LOGVEC_S3_ENDPOINTS=$(join_hosts "$STORE_HOSTS" "http://%h:$rpc_port")
export LOGVEC_SEEDS LOGVEC_S3_ENDPOINTS LOGVEC_ALLOW_PLAIN_HTTP=true
zone=$(join_hosts "$SERVER_HOSTS ${POOL_HOSTS:-}" "%h %z" | tr , '\n' | awk -v host="$host" '$1 == host { print $2 }')
server_flags=(--name "$host" --zone "$zone" --data-dir "$data_directory" --listen "$listen_host:$rpc_port"
  --query-listen "$listen_host:$((rpc_port + 3))"
  --advertise "$host:$rpc_port" --http-listen "$listen_host:$((rpc_port + 1))" --metrics-listen "$metrics_address")
if has_role "$STORE_HOSTS"; then
  start_process logvec "$LOGVEC_BINARY" objectstore --data-dir "$data_directory" --listen "$listen_host:$rpc_port"
elif has_role "$SERVER_HOSTS"; then
  start_process logvec "$LOGVEC_BINARY" server "${server_flags[@]}" ${SERVER_FLAGS:-} \
    --initial-cluster "$(join_hosts "$SERVER_HOSTS" "%h=%h:$rpc_port@%z")"
elif has_role "${POOL_HOSTS:-}"; then
  start_process logvec "$LOGVEC_BINARY" server --pool "${server_flags[@]}" ${POOL_FLAGS:-}
fi
start_process sampler python3 "$(dirname "$0")/sample_host.py" record "$output_directory" "${metrics_address/0.0.0.0/127.0.0.1}"
