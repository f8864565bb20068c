"""Below the backlog limit, cheap deletes by filter fail or wait beside a paced bulk load, while deletes by ID and the load succeed.

Compaction runs at 5,000 records per second. Four clients load batches of 5,000 records. Through each of four query nodes,
one client repeatedly deletes one record with {"where": {"user": N}}. --control deletes the same records by ID.
"""

import argparse
import collections
import threading
import time

from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

ENDPOINT_COUNT, LOADER_COUNT, BATCH_RECORD_COUNT, DURATION_SECONDS = 4, 4, 5_000, 35
# A delete that waits for the paced writes takes 3 s.
MAX_MEDIAN_DELETE_SECONDS = 1

FLAGS = f"--shards 3 --query-nodes {ENDPOINT_COUNT} --compaction-rate 5000 --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    with start_supervised_cluster(directory, options.port, FLAGS) as cluster:
        key, database_path = cluster.clients[0].create_tenant("acme")
        clients = [client.with_options(key=key) for client in cluster.clients]
        path = clients[0].create_collection("memories", database_path)
        user_numbers = range(1000 * ENDPOINT_COUNT)
        clients[0].require_success(
            "POST",
            path + "/add",
            {
                "ids": list(map(str, user_numbers)),
                "embeddings": [[number, 1] for number in user_numbers],
                "metadatas": [{"user": number} for number in user_numbers],
            },
        )
        is_finished, durations, errors = (
            threading.Event(),
            collections.defaultdict(list),
            collections.Counter(),
        )

        def send_write(operation, body, node_index):
            start_time = time.monotonic()
            status, result = clients[node_index].send_request(
                "POST", f"{path}/{operation}", body
            )
            durations[operation, status].append(time.monotonic() - start_time)
            if status not in (200, 201):
                errors[operation, status, str(result)[:180]] += 1

        def run_loader(loader_index):
            for batch_index in range(1000):
                ids = [
                    f"{loader_index}-{batch_index}-{index}"
                    for index in range(BATCH_RECORD_COUNT)
                ]
                send_write(
                    "add",
                    {
                        "ids": ids,
                        "embeddings": [
                            [index, batch_index] for index in range(BATCH_RECORD_COUNT)
                        ],
                    },
                    loader_index % ENDPOINT_COUNT,
                )
                if is_finished.wait(0.01):
                    return

        def run_deleter(node_index):
            for number in user_numbers[node_index::ENDPOINT_COUNT]:
                send_write(
                    "delete",
                    {"ids": [str(number)]}
                    if options.control
                    else {"where": {"user": number}},
                    node_index,
                )
                if is_finished.wait(0.5):
                    return

        loaders = [
            threading.Thread(target=run_loader, args=(index,))
            for index in range(LOADER_COUNT)
        ]
        deleters = [
            threading.Thread(target=run_deleter, args=(index,))
            for index in range(ENDPOINT_COUNT)
        ]
        for threads, seconds in ((loaders, 8), (deleters, DURATION_SECONDS)):
            for thread in threads:
                thread.start()
            time.sleep(seconds)
        is_finished.set()
        print(
            "backlog:",
            cluster.clients[0].require_backlog(path),
        )
        for thread in loaders + deleters:
            thread.join()
        for (operation, status), values in sorted(durations.items()):
            print(
                f"{operation} status={status} count={len(values)} median={sorted(values)[len(values) // 2]:.1f}s maximum={max(values):.1f}s"
            )
        delete_seconds = sorted(
            seconds
            for (operation, _), values in durations.items()
            if operation == "delete"
            for seconds in values
        )
        median_seconds = delete_seconds[len(delete_seconds) // 2]
        return (
            bool(errors) or median_seconds > MAX_MEDIAN_DELETE_SECONDS,
            f"{errors.total()} requests failed, with delete_count={len(delete_seconds)} and {median_seconds=:.3f}: {dict(errors)}",
        )


if __name__ == "__main__":
    run_scenario(run_test)
