"""A slow compactor keeps the indexed flush of one large write beyond --flush-age, beside an unimpaired compactor. B44.

Promise: OPS-20, ISO-25. Trigger: compactor-0 receives --slow-rate bytes per second from the log, and holds the flush of one write of 25 MB.
Other collections get 3 MB/s of writes. --control does not limit compactor-0. --import-collection-count 20 makes it a pack flush.
"""

import sys

sys.dont_write_bytecode = True
import collections

import network_support
from network_support import *

COLLECTION_COUNT, DIMENSION, LOG_NODE_INDEXES, FIRST_COMPACTOR_INDEX = (
    12,
    1536,
    (1, 2, 3),
    5,
)


class RateLimitedNetwork(Network):
    """Limits the replies from the log nodes to each node in limited_indexes to its element of rates, in bytes per second. 0 is unlimited."""

    limited_indexes = range(FIRST_COMPACTOR_INDEX, MAX_NODE_COUNT - 1)

    def __init__(self):
        super().__init__()
        self.send_times, self.rates = (
            FORK.Array("d", MAX_NODE_COUNT),
            FORK.RawArray("d", MAX_NODE_COUNT),
        )

    def copy_bytes(self, source, destination, limited_index):
        with contextlib.suppress(OSError):
            while data := source.recv(
                1500 if 0 < self.rates[limited_index] < 1e6 else 1 << 16
            ):
                if limited_index and (bytes_per_second := self.rates[limited_index]):
                    with self.send_times.get_lock():
                        send_time = (
                            max(self.send_times[limited_index], time.monotonic() - 0.01)
                            + len(data) / bytes_per_second
                        )
                        self.send_times[limited_index] = send_time
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def run_proxy(self, listener, target_port, destination_index, source_index):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            client_index = (
                self.find_source_index(client)
                if destination_index in LOG_NODE_INDEXES
                else 0
            )
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                limited_index = (
                    client_index
                    if source is server and client_index in self.limited_indexes
                    else 0
                )
                threading.Thread(
                    target=self.copy_bytes,
                    args=(source, destination, limited_index),
                    daemon=True,
                ).start()


def run_test(directory, options):
    network_support.Network = RateLimitedNetwork
    cluster = Cluster(
        directory,
        options.port,
        shards=options.shard_count,
        flush_age="5s",
        backup_interval="0",
        processors=4,
        wal_bytes=options.wal_bytes,
    )
    log_nodes = cluster.add_nodes("log", "log", 3)
    (gateway,) = cluster.add_nodes("query", "query", 1)
    (slow_compactor,) = cluster.add_nodes("compactor", "compactor", 1)
    fast_compactor = cluster.define_node("compactor", "compactor-1")
    collection_ids, status_counts = (
        [
            gateway.create_collection(f"collection-{index}")
            for index in range(COLLECTION_COUNT)
        ],
        collections.Counter(),
    )
    vectors = encode_vectors(
        numpy.random.default_rng(1).standard_normal(
            (options.import_row_count, DIMENSION)
        )
    )
    cluster.network.rates[slow_compactor.index] = (
        0 if options.control else options.slow_rate
    )
    request_length = len(vectors) // options.import_collection_count
    for start in range(0, len(vectors), request_length):
        gateway.require_success(
            gateway.create_collection(f"import-{start}"),
            "add",
            {
                "ids": [str(start + index) for index in range(request_length)],
                "embeddings": vectors[start : start + request_length],
            },
        )
    time.sleep(7)  # compactor-0 acquires the flush.
    cluster.start_nodes([fast_compactor])
    start_time = time.monotonic()

    def write_records(collection_index):
        time.sleep(collection_index / COLLECTION_COUNT)
        while (send_time := time.monotonic()) < start_time + options.duration_seconds:
            body = {
                "ids": [str(index) for index in range(40)],
                "embeddings": vectors[:40],
            }
            status_counts[
                gateway.call_collection(
                    collection_ids[collection_index], "upsert", body
                )[0]
            ] += 1
            time.sleep(max(0, send_time + 1 - time.monotonic()))

    threads, tail_ages = (
        [
            threading.Thread(target=write_records, args=(index,))
            for index in range(COLLECTION_COUNT)
        ],
        [],
    )
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        time.sleep(2)
        tail_ages.append(
            round(
                max(
                    age
                    for node in log_nodes
                    for age in node.read_metrics("logvec_shard_oldest_tail_seconds")
                )
            )
        )
    lines = sorted(
        f"{line[:240]} {node.name}"
        for node in (slow_compactor, fast_compactor)
        for line in node.read_log().splitlines()
        if "WARN" in line
    )
    print(*lines[:14], f"tail_ages={tail_ages[::2]}", sep="\n")
    return set(status_counts) != {200} or max(tail_ages) > 60, (
        f"expected no refused write and no tail above 60 s; got status_counts={dict(status_counts)} max_tail_age={max(tail_ages)}s "
        f"revocation_count={sum('revoked a slow job of another' in line for line in lines)}"
    )


if __name__ == "__main__":
    run_scenario(
        run_test,
        slow_rate=200e3,
        shard_count=1,
        import_row_count=4000,
        import_collection_count=1,
        wal_bytes="1GiB",
        duration_seconds=70,
    )
