"""ISO-14, DEL-6: below the backlog limit, cheap deletes by filter fail or wait beside a paced bulk load, while deletes by ID and the load succeed.

Compaction runs at the brief's 5,000 records per second. Four clients load batches of 5,000 records. Through each of four query nodes,
one client repeatedly deletes one record with {"where": {"user": N}}. --control deletes the same records by ID.
"""

import collections
import threading
import time

from cluster_support import run_script, start_cluster

NODE_COUNT, LOADER_COUNT, BATCH_RECORD_COUNT, DURATION_SECONDS = 4, 4, 5_000, 35
# A delete that waits for the paced writes takes 3 s.
MAX_MEDIAN_DELETE_SECONDS = 1


def check_promise(arguments):
    with start_cluster(
        arguments.port,
        "--shards",
        "3",
        "--query-nodes",
        str(NODE_COUNT),
        "--compaction-rate",
        "5000",
    ) as cluster:
        key, database_path = cluster.create_tenant("acme")
        path = (
            f"{database_path}/collections/"
            + cluster.require_success(
                "POST", database_path + "/collections", {"name": "memories"}, key=key
            )["id"]
        )
        user_numbers = range(1000 * NODE_COUNT)
        cluster.require_success(
            "POST",
            path + "/add",
            {
                "ids": list(map(str, user_numbers)),
                "embeddings": [[number, 1] for number in user_numbers],
                "metadatas": [{"user": number} for number in user_numbers],
            },
            key=key,
        )
        is_finished, durations, errors = (
            threading.Event(),
            collections.defaultdict(list),
            collections.Counter(),
        )

        def send_write(operation, body, node_index):
            start_time = time.monotonic()
            status, result = cluster.send_request(
                "POST", f"{path}/{operation}", body, key, node_index
            )
            durations[operation, status].append(time.monotonic() - start_time)
            if status >= 400:
                errors[operation, status, result["message"][:140]] += 1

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
                    loader_index % NODE_COUNT,
                )
                if is_finished.wait(0.01):
                    return

        def run_deleter(node_index):
            for number in user_numbers[node_index::NODE_COUNT]:
                send_write(
                    "delete",
                    {"ids": [str(number)]}
                    if arguments.control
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
            for index in range(NODE_COUNT)
        ]
        for threads, seconds in ((loaders, 8), (deleters, DURATION_SECONDS)):
            for thread in threads:
                thread.start()
            time.sleep(seconds)
        is_finished.set()
        print(
            "backlog:",
            cluster.require_success("GET", path + "/indexing_status")[
                "num_unindexed_ops"
            ],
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
    run_script(check_promise)
