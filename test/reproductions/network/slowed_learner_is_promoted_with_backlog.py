"""A learner whose link slows down once, without a silence, is promoted with a shrinking backlog.

Trigger: a dead log node is replaced under steady writes. The successor's link exceeds the write rate. After its
snapshot, the link runs at --slow-bytes-per-second for --slowdown-seconds. --control omits the slowdown.
"""

import collections
import contextlib
import os
import socket
import threading
import time

import numpy
from network_support import (
    FORK,
    Cluster,
    HarnessError,
    encode_vectors,
    run_scenario,
    start_child,
    start_process,
    wait_until,
)

DIMENSION, BATCH_ROW_COUNT, COLLECTION_COUNT, WRITER_COUNT, MAX_WRITE_SECONDS = (
    1024,
    20,
    64,
    4,
    3,
)


def run_rate_limited_proxy(listener, target_port, bytes_per_second, forwarded_bytes):
    """Forwards connections, which share bytes_per_second toward target_port."""
    lock, next_send_time = threading.Lock(), [0.0]

    def copy_bytes(source, destination, is_limited):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 13):
                if is_limited:
                    with lock:
                        send_time = next_send_time[0] = (
                            max(next_send_time[0], time.monotonic() - 0.02)
                            + len(data) / bytes_per_second.value
                        )
                        forwarded_bytes.value += len(data)
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for source, destination in ((client, server), (server, client)):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(
                target=copy_bytes,
                args=(source, destination, source is client),
                daemon=True,
            ).start()


def run_replacement(directory, options):
    cluster = Cluster(directory, options.port, wal_bytes="1GiB")
    log_nodes = cluster.add_nodes("log", "log", 3, "--shards=1", "--zone=zone-{index}")
    (query_node,) = cluster.add_nodes("query", "query", 1)
    cluster.add_nodes("compactor", "compactor", 1)
    collection_ids = [
        query_node.create_collection(f"collection-{index}")
        for index in range(COLLECTION_COUNT)
    ]
    embeddings, batch_bytes = (
        encode_vectors(
            numpy.random.default_rng(1).random((BATCH_ROW_COUNT, DIMENSION))
        ),
        BATCH_ROW_COUNT * DIMENSION * 4,
    )
    results, stop_event = [], threading.Event()

    def write_batches(writer_index):
        for batch_index in range(writer_index, 100_000, WRITER_COUNT):
            body = {
                "ids": [str(row) for row in range(BATCH_ROW_COUNT)],
                "embeddings": embeddings,
            }
            start_time = time.monotonic()
            status, _ = query_node.call_collection(
                collection_ids[batch_index % COLLECTION_COUNT], "upsert", body
            )
            results.append((time.monotonic() - start_time, start_time, status))
            if stop_event.wait(
                max(
                    0,
                    start_time
                    + WRITER_COUNT * batch_bytes / options.write_bytes_per_second
                    - time.monotonic(),
                )
            ):
                return

    writers = [
        threading.Thread(target=write_batches, args=(index,), daemon=True)
        for index in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    time.sleep(2)
    log_nodes[2].stop_process()
    time.sleep(4)
    successor, proxy_port, forwarded_bytes = (
        cluster.define_node("log", "log-3", "--zone=zone-2"),
        options.port + 90,
        FORK.RawValue("q", 0),
    )
    link_rate = FORK.RawValue("q", options.link_bytes_per_second)
    with socket.create_server(("127.0.0.1", proxy_port)) as listener:
        start_child(
            run_rate_limited_proxy,
            listener,
            successor.listen_port,
            link_rate,
            forwarded_bytes,
        )
    successor.arguments.append(f"--advertise=127.0.0.1:{proxy_port}")
    move_start_time = time.monotonic()
    successor.start_process()
    wait_until(
        lambda: "log-3" in cluster.run_command("cluster", "status").stdout,
        30,
        "log-3 is registered",
    )
    drain = start_process(
        [cluster.binary, "cluster", "drain", "log-2", "--timeout=200s"],
        os.path.join(directory, "drain.log"),
        env=cluster.environment,
    )
    wait_until(
        lambda: forwarded_bytes.value > 500_000, 60, "the snapshot transfer starts"
    )
    snapshot_bytes = len(results) * batch_bytes
    wait_until(
        lambda: forwarded_bytes.value > 1.6 * snapshot_bytes,
        60,
        "the snapshot transfer ends",
    )
    if drain.poll() is not None:
        raise HarnessError("the drain ended before the slowdown")
    print(
        f"slowdown_start={time.monotonic() - move_start_time:.0f}s learners={[shard.get('learners') for shard in cluster.get_status()['shards']]}"
    )
    if not options.control:
        link_rate.value = options.slow_bytes_per_second
        time.sleep(options.slowdown_seconds)
        link_rate.value = options.link_bytes_per_second
    exit_status, move_seconds = drain.wait(240), time.monotonic() - move_start_time
    stop_event.set()
    for writer in writers:
        writer.join()
    slowest_seconds, slowest_start_time, _ = max(
        result for result in results if result[1] >= move_start_time
    )
    status_counts = collections.Counter(status for _, _, status in results)
    return (
        slowest_seconds > MAX_WRITE_SECONDS or set(status_counts) != {200},
        (
            f"slowest_write={slowest_seconds:.2f}s at {slowest_start_time - move_start_time:.0f}s move_seconds={move_seconds:.0f} "
            f"drain_exit_status={exit_status} status_counts={dict(status_counts)}"
        ),
    )


if __name__ == "__main__":
    run_scenario(
        run_replacement,
        slowdown_seconds=20.0,
        slow_bytes_per_second=300_000,
        write_bytes_per_second=1_000_000,
        link_bytes_per_second=1_400_000,
    )
