"""An add of a paced load gets 429, although compaction makes room for all waiting adds within 7 s.

Six clients load batches into a collection with a TTL of 1 s, while two patch one record. --control has two loaders.
"""

import argparse
import collections
import itertools
import threading
import time
from typing import Any

from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

LOADER_COUNT, PATCHER_COUNT, BATCH_RECORD_COUNT, DURATION_SECONDS = 6, 2, 5_000, 60
FLAGS = "--shards 3 --query-nodes 2 --compaction-rate 5000 --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    with start_supervised_cluster(directory, options.port, FLAGS) as cluster:
        key, database_path = cluster.clients[0].create_tenant("acme")
        clients = [client.with_options(key=key) for client in cluster.clients]
        metadata = {"logvec:ttl_seconds": 1}
        created = clients[0].require_success(
            "POST",
            database_path + "/collections",
            {"name": "events", "metadata": metadata},
        )
        path = f"{database_path}/collections/{created['id']}"
        counter = {"rank": 1, "logvec:expires_at": time.time() + 3600}
        clients[0].require_success(
            "POST",
            path + "/add",
            {"ids": ["counter"], "embeddings": [[0, 0]], "metadatas": [counter]},
        )
        end_time, batch_indexes = time.monotonic() + DURATION_SECONDS, itertools.count()
        durations = collections.defaultdict(list)

        def create_body(operation: str) -> dict[str, Any]:
            if operation == "patch":
                return {"where": {"rank": {"$gt": 0}}, "increment": {"hits": 1}}
            batch_index, indexes = next(batch_indexes), range(BATCH_RECORD_COUNT)
            return {
                "ids": [f"{batch_index}-{index}" for index in indexes],
                "embeddings": [[index, batch_index] for index in indexes],
            }

        def run_writer(writer_index: int, operation: str) -> None:
            while time.monotonic() < end_time:
                body, start_time = create_body(operation), time.monotonic()
                status, _ = clients[writer_index % len(clients)].send_request(
                    "POST", f"{path}/{operation}", body
                )
                durations[operation, status].append(time.monotonic() - start_time)
                time.sleep(0.02)

        loader_count = 2 if options.control else LOADER_COUNT
        operations = ["add"] * loader_count + ["patch"] * PATCHER_COUNT
        writers = [
            threading.Thread(target=run_writer, args=arguments)
            for arguments in enumerate(operations)
        ]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        for (operation, status), values in sorted(durations.items()):
            print(
                f"{operation} {status=} count={len(values)} maximum={max(values):.1f}s"
            )
        failure_count = sum(
            len(values)
            for (_, status), values in durations.items()
            if status not in (200, 201)
        )
        return failure_count, f"{failure_count=}, expected 0"


if __name__ == "__main__":
    run_scenario(run_test)
