"""A leaderless replica with many unflushed entries stops the writes of its node's other shards.

Trigger: of five log nodes, two replicas of one shard are killed while its unflushed entries
take --wal-share of --wal-bytes. Another shard keeps a majority, which includes the third replica.
With 0.26 its writes wait for --flush-age, and with 0.4 for the first shard. --control uses 0.13.
"""

import itertools
import signal
import uuid

import xxhash
from operations_support import (
    Cluster,
    HarnessError,
    get_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)

SHARD_COUNT, WRITE_COUNT, TIMEOUT_SECONDS = 10, 250, 20
WAL_BYTES, DOCUMENT_BYTES = 256 << 20, 2_000_000


def get_shard(path):
    return (xxhash.xxh64_intdigest(uuid.UUID(path[-36:]).bytes) * SHARD_COUNT >> 64) + 1


def select_shards(replicas):
    """Returns a shard that loses two nodes, a shard that needs its third node, and the two nodes."""
    for stalled, live in itertools.permutations(range(1, SHARD_COUNT + 1), 2):
        for killed in map(set, itertools.combinations(sorted(replicas[stalled]), 2)):
            if (
                len(replicas[0] & killed) < 2
                and len(replicas[live] & killed) == 1
                and replicas[stalled] - killed <= replicas[live]
            ):
                return stalled, live, killed
    raise HarnessError(f"no suitable shards in replicas={replicas}")


def create_collections(api, shard):
    """Returns an endless iterator over the paths of eight new collections of shard."""
    paths = (api.create_collection(f"records-{shard}-{index}") for index in range(1000))
    return itertools.cycle(
        list(itertools.islice((path for path in paths if get_shard(path) == shard), 8))
    )


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_binary())
    log_nodes = cluster.define_founders(
        "log",
        [f"log-{index}" for index in range(5)],
        f"--shards={SHARD_COUNT}",
        zone_count=5,
    )
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    api = cluster.get_api(query_node)
    shards = require(wait_until(cluster.get_status, 60), "cluster status")["shards"]
    stalled, live, killed = select_shards([set(shard["target"]) for shard in shards])
    stalled_paths, live_paths = (
        create_collections(api, stalled),
        create_collections(api, live),
    )
    body = {
        "ids": ["record"],
        "embeddings": [[1, 2]],
        "documents": ["d" * DOCUMENT_BYTES],
    }
    wal_share = 0.13 if options.control else options.wal_share
    for _ in range(round(wal_share * WAL_BYTES / DOCUMENT_BYTES)):
        api.call("POST", next(stalled_paths) + "/upsert", body)
    for name in killed:
        cluster.nodes[name].stop(signal.SIGKILL)
    cluster.define_node("compactor", "compactor-0").start()
    replies = []

    def send_upsert():
        replies.append(api.send("POST", next(live_paths) + "/upsert", body))
        return replies[-1][0] == 200

    for success_count in range(WRITE_COUNT):
        if not wait_until(send_upsert, TIMEOUT_SECONDS, 0.5):
            return (
                True,
                f"expected {WRITE_COUNT} writes; got {success_count}, then {replies[-1]}",
            )
    return False, f"all {WRITE_COUNT} writes succeeded"


if __name__ == "__main__":
    run_scenario(
        run_test,
        lambda parser: parser.add_argument("--wal-share", type=float, default=0.4),
    )
