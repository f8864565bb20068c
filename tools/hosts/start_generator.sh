#!/usr/bin/env bash
# Starts this host's copy of `logvec bench` against the hosts of start_host.sh. It writes RUN_NAME.log and RUN_NAME.json.
#
# Usage: start_generator.sh HOST OUTPUT_DIRECTORY RUN_NAME [BENCH_ARGUMENT...]
# Required: LOGVEC_BINARY, LOGVEC_CREDENTIALS_DIR, SERVER_HOSTS and GENERATOR_HOSTS. Optional: RPC_PORT.
set -eu
host=$1 output_prefix=$2/$3
read -ra generator_hosts <<<"$(echo $GENERATOR_HOSTS)"
for index in "${!generator_hosts[@]}"; do
  [ "${generator_hosts[index]}" != "$host" ] || copy_index=$index
done
endpoints=$(printf "http://%s:$((${RPC_PORT:-7000} + 1))," $SERVER_HOSTS)

ulimit -n "$(ulimit -Hn)"
LOGVEC_ADMIN_KEY=$(cat "$LOGVEC_CREDENTIALS_DIR/admin-key") "$LOGVEC_BINARY" bench --route --endpoint "${endpoints%,}" \
  --copies "${#generator_hosts[@]}" --copy "${copy_index:?host=$host is not in GENERATOR_HOSTS}" \
  --interval-seconds 5 --json "$output_prefix.json" "${@:4}" >"$output_prefix.log" 2>&1 &
echo $! >"$output_prefix.pid"
