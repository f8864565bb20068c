#!/usr/bin/env bash
# Runs `peerbench mixed` against each named system in turn, on the same cores and from an empty data directory.
#
# Usage: tools/peerbench/compare.sh SYSTEM... [-- PEERBENCH_FLAG...]
# SYSTEM is logvec, postgres, postgres-quorum or chroma. README.md lists the environment variables.
# The exit status is 1 if a `totals` line reports a wrong answer.
set -euo pipefail

repository=$(cd "$(dirname "$0")/../.." && pwd)
server_cores=${SERVER_CORES:-0-7}
client_cores=${CLIENT_CORES:-8-15}
port=${PORT:-18200}
postgres_bin=${POSTGRES_BIN:-}
systems=()
while (($# > 0)) && [[ $1 != -- ]]; do
  systems+=("$1")
  shift
done
peerbench_flags=("${@:2}")
if ((${#systems[@]} == 0)); then
  sed -n '2,6s/^# \?//p' "$0" >&2
  exit 2
fi

work_directory=$(mktemp -d "${TMPDIR:-/tmp}/peerbench.XXXXXX")
chmod 755 "$work_directory"
data_directory=$work_directory/data
server_pids=()
# PostgreSQL refuses to run as root.
postgres_user=()
if ((EUID == 0)); then
  postgres_user=(setpriv --reuid=nobody --regid="$(id -g nobody)" --clear-groups)
fi

stop_servers() {
  if ((${#server_pids[@]} > 0)); then
    kill -"$stop_signal" "${server_pids[@]}" 2>/dev/null || true
    wait "${server_pids[@]}" || true
  fi
  server_pids=()
  rm -rf "$data_directory"
}
trap 'stop_servers; rm -rf "$work_directory"' EXIT

start_server() {
  taskset -c "$server_cores" "$@" >>"$work_directory/server.log" 2>&1 &
  server_pids+=($!)
}

wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS > deadline)); then
      echo "compare.sh: '$*' did not succeed within 60 s; end of the server log:" >&2
      tail -n 20 "$work_directory/server.log" >&2
      exit 1
    fi
    sleep 0.2
  done
}

# Each start_* function sets stop_signal and driver_flags.
start_logvec() {
  local logvec=${LOGVEC:-$work_directory/logvec} description=$data_directory/cluster.json up_flags
  [[ -x $logvec ]] || (cd "$repository" && CGO_ENABLED=0 go build -o "$logvec" ./cmd/logvec)
  read -ra up_flags <<<"${LOGVEC_FLAGS:-}"
  stop_signal=TERM
  start_server "$logvec" up --data-dir "$data_directory" --port "$port" --flush-age 20s --deletion-delay 20s "${up_flags[@]}"
  wait_until test -s "$description"
  driver_flags=(-driver chroma -start-rate 4000
    -endpoints "$(python3 -c 'import json, sys; print(",".join(json.load(sys.stdin)["endpoints"]))' <"$description")"
    -token "$(python3 -c 'import json, sys; print(json.load(sys.stdin)["admin_key"])' <"$description")")
}

run_postgres_tool() { "${postgres_user[@]}" "${postgres_bin:+$postgres_bin/}$1" "${@:2}"; }

start_postgres_instance() {
  start_server "${postgres_user[@]}" "${postgres_bin:+$postgres_bin/}postgres" -D "$data_directory/$1" -p "$2" \
    -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c shared_buffers=8GB -c max_wal_size=4GB \
    -c max_connections=300 -c synchronous_commit=on -c jit=off -c cluster_name="$1" "${@:3}"
  wait_until run_postgres_tool pg_isready -h 127.0.0.1 -p "$2"
}

start_postgres() {
  stop_signal=QUIT
  chmod 777 "$data_directory"
  (cd / && run_postgres_tool initdb -D "$data_directory/primary" -U postgres -A trust >/dev/null)
  start_postgres_instance primary "$port" "$@"
  driver_flags=(-driver postgres -start-rate 2000 -endpoints "postgres://postgres@127.0.0.1:$port/postgres?sslmode=disable")
}

start_postgres_quorum() {
  start_postgres -c synchronous_standby_names='ANY 1 (standby1, standby2)'
  for index in 1 2; do
    (cd / && run_postgres_tool pg_basebackup -h 127.0.0.1 -p "$port" -U postgres -D "$data_directory/standby$index" \
      -R -c fast -C -S "standby$index")
    start_postgres_instance "standby$index" $((port + index))
  done
}

# Chroma needs minutes to load 1,000 collections, so it gets 100.
start_chroma() {
  stop_signal=TERM
  start_server env ANONYMIZED_TELEMETRY=False "${CHROMA:-chroma}" run --path "$data_directory" --host 127.0.0.1 --port "$port"
  wait_until curl -sf "http://127.0.0.1:$port/api/v2/heartbeat"
  driver_flags=(-driver chroma -start-rate 10 -collections 100 -endpoints "http://127.0.0.1:$port")
}

peerbench=${PEERBENCH:-$work_directory/peerbench}
[[ -x $peerbench ]] || (cd "$repository/tools/peerbench" && go build -o "$peerbench" .)
exit_status=0
for system in "${systems[@]}"; do
  mkdir "$data_directory"
  case $system in
    logvec | postgres | postgres-quorum | chroma) "start_${system/-/_}" ;;
    *)
      echo "compare.sh: system=$system: expected logvec, postgres, postgres-quorum or chroma" >&2
      exit 2
      ;;
  esac
  echo "{\"event\":\"system\",\"name\":\"$system\"}"
  taskset -c "$client_cores" "$peerbench" mixed -collections 10000 -confirm-duration 120s "${driver_flags[@]}" \
    -pids "$(IFS=, && echo "${server_pids[*]}")" "${peerbench_flags[@]}" | tee "$work_directory/report.jsonl"
  if grep '"event":"totals"' "$work_directory/report.jsonl" | grep -qE '"(read_your_write_misses|stale_hits|incomplete_hits)":[1-9]'; then
    echo "compare.sh: system=$system gave wrong answers" >&2
    exit_status=1
  fi
  stop_servers
done
exit $exit_status
