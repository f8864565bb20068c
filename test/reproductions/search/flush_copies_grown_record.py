"""A compactor holds several copies of one grown record in memory.

Trigger: while the compactor is down, 48 upserts each merge 15 MB of new metadata keys into one
record. --control writes separate records. The limit is 1.75 times the written bytes.
"""

from stress_support import (
    Cluster,
    HarnessError,
    MemoryMonitor,
    run_main,
    send_request,
    wait_until,
)

MERGE_COUNT, KEY_COUNT, VALUE_BYTES = 48, 15, 1_000_000


def run_scenario(arguments):
    flags = "--log-nodes 1 --query-nodes 1 --compactors 1 --shards 1 --flush-age 2s --query-cache-bytes 1GiB --disk-cache-bytes 256MiB --wal-bytes 2GiB"
    with Cluster(
        arguments.port, [*flags.split(), "--deletion-delay", "1s", "--no-fill"]
    ) as cluster:
        path, statuses = cluster.create_collection("records"), []
        cluster.stop_node("compactor-0")
        for index in range(MERGE_COUNT):
            metadata = {
                f"key-{index}-{key_index}": "x" * VALUE_BYTES
                for key_index in range(KEY_COUNT)
            }
            body = {
                "ids": [str(index if arguments.control else 0)],
                "embeddings": [[1, 2]],
                "metadatas": [metadata],
            }
            statuses.append(
                send_request(cluster.endpoints[0], "POST", path + "/upsert", body)[0]
            )
        monitor = MemoryMonitor(cluster, 5 << 10)
        cluster.start_node("compactor-0", ["--disk-cache-bytes=2GiB"])
        if not wait_until(
            lambda: monitor.killed_names or cluster.get_backlog(path) == 0, 150
        ):
            raise HarnessError("num_unindexed_ops is not 0 after 150 s")
        peak, limit = (
            monitor.get_peak("compactor"),
            int(1.75 * MERGE_COUNT * KEY_COUNT * VALUE_BYTES) >> 20,
        )
        return (
            peak > limit,
            f"expected the compactor's RssAnon within {limit} MiB; got {peak} MiB after {statuses.count(200)} acknowledged upserts",
        )


if __name__ == "__main__":
    run_main(run_scenario)
