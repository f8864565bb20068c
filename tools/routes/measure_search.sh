#!/usr/bin/env bash
# Runs time_search.py against one logvec server or against PostgreSQL, each on the lower half of the cores. Linux only;
# needs jq, taskset, and the packages of test/requirements.txt. A second run on DIRECTORY reuses logvec's collections.
#
# Usage: tools/routes/measure_search.sh logvec|postgres DIRECTORY PASSAGES_PATH ROW_COUNT [flags of time_search.py]
# LOGVEC is the binary (default bin/logvec), PORT the first port (default 8000), and UP_FLAGS holds further flags of `logvec up`.
# POSTGRES_BIN is the directory of initdb. PostgreSQL refuses to run as root, so POSTGRES_USER may name another user.
set -euo pipefail
system=$1 directory=$2 port=${PORT:-8000}
shift 2
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
half=$((${#cores[@]} / 2))
server_cores=$(IFS=,; echo "${cores[*]:0:half}") client_cores=$(IFS=,; echo "${cores[*]:half}")
mkdir -p "$directory"

if [ "$system" = logvec ]; then
  rm -f "$directory/cluster.json"
  read -ra up_flags <<<"${UP_FLAGS:-}"
  taskset -c "$server_cores" "${LOGVEC:-bin/logvec}" up --data-dir "$directory" --port "$port" --servers 1 --no-restart --flush-age 5s \
    --deletion-delay 2s --backup-interval 0 --disk-cache-bytes 48GiB "${up_flags[@]}" >/dev/null 2>&1 &
  supervisor_pid=$!
  trap 'kill $supervisor_pid; wait $supervisor_pid' EXIT
  until [ -f "$directory/cluster.json" ]; do
    kill -0 $supervisor_pid
    sleep 0.1
  done
  LOGVEC_ADMIN_KEY=$(jq -r .admin_key "$directory/cluster.json")
  export LOGVEC_ADMIN_KEY
  url=http://127.0.0.1:$port
else
  run_postgres() {
    taskset -c "$server_cores" ${POSTGRES_USER:+runuser -u "$POSTGRES_USER" --} "${POSTGRES_BIN:?}/$1" --pgdata "$directory" "${@:2}" >/dev/null
  }
  chown "${POSTGRES_USER:-$(id -un)}" "$directory"
  [ -f "$directory/PG_VERSION" ] || run_postgres initdb --username postgres --auth trust --encoding UTF8
  settings="-c shared_buffers=${POSTGRES_BUFFERS:-24GB} -c work_mem=256MB -c maintenance_work_mem=1GB -c max_wal_size=8GB -c jit=off -c random_page_cost=1.1"
  settings+=" -c max_worker_processes=$half -c max_parallel_workers=$half -c max_parallel_workers_per_gather=$half"
  run_postgres pg_ctl start --wait --log "$directory/log" --options "-h 127.0.0.1 -p $port -k $directory $settings"
  trap 'run_postgres pg_ctl stop --mode immediate' EXIT
  url=postgresql://postgres@127.0.0.1:$port/postgres
fi
PYTHONPATH=clients/python taskset -c "$client_cores" python3 tools/routes/time_search.py "$url" "$@"
