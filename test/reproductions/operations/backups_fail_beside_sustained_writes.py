"""Backups fail beside sustained writes, because the pins of all shards age while earlier shards upload.

Trigger: upserts at --write-rate MB/s keep the WAL at its usual half. No fault.
--control stops the writes before the backups.
"""

import argparse
import json
import threading
import time

import numpy
from harness.client import encode_vectors
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.processes import start_thread
from harness.runner import run_scenario

WRITER_COUNT, BATCH_ROWS, DIMENSION = 4, 100, 1536


def check_backups(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(
        directory,
        options.port,
        "s3",
        LOGVEC_WAL_BYTES=f"{options.wal_mib}MiB",
        LOGVEC_DISK_CACHE_BYTES="64MiB",
    )
    servers = cluster.define_founders(
        "server",
        ["server-0", "server-1", "server-2"],
        "--backup-interval=0",
        "--no-fill",
        "--deletion-delay=1s",
    )
    cluster.set_seeds(start_nodes(servers))
    client, stopped, statuses = cluster.create_client(servers[0]), threading.Event(), []
    paths = [client.create_collection(f"notes-{index}") for index in range(90)]
    vectors = encode_vectors(numpy.random.rand(BATCH_ROWS, DIMENSION))
    body = json.dumps(
        {"ids": [str(index) for index in range(BATCH_ROWS)], "embeddings": vectors}
    ).encode()
    batch_mb = BATCH_ROWS * DIMENSION * 4 / 1e6

    def write_records(index: int) -> None:
        interval, next_time = (
            WRITER_COUNT * batch_mb / options.write_rate,
            time.monotonic(),
        )
        while not stopped.wait(max(0, next_time - time.monotonic())):
            next_time, index = (
                max(next_time + interval, time.monotonic() - 1),
                index + WRITER_COUNT,
            )
            statuses.append(
                client.send_request(
                    "POST", paths[index % len(paths)] + "/upsert", body
                )[0]
            )

    for index in range(WRITER_COUNT):
        start_thread(write_records, index)
    time.sleep(0.7 * options.wal_mib / options.write_rate)
    if options.control:
        stopped.set()
    failure_count = 0
    for _ in range(options.backup_count):
        start_time, start_index = time.monotonic(), len(statuses)
        exit_status, output = cluster.run_command(
            "backup", "create", "--no-verify", "--retention=1s"
        )
        duration, recent = time.monotonic() - start_time, statuses[start_index:]
        print(
            f"{exit_status=} {duration=:.1f} write_mb_per_second={recent.count(200) * batch_mb / duration:.1f} "
            f"refused_count={len(recent) - recent.count(200)} {output[:420]!r}"
        )
        failure_count += exit_status != 0
        time.sleep(2)
    stopped.set()
    return failure_count, f"{failure_count} of {options.backup_count} backups failed"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--write-rate", type=float, default=45)
    parser.add_argument("--wal-mib", type=int, default=128)
    parser.add_argument("--backup-count", type=int, default=2)


run_scenario(check_backups, add_arguments)
