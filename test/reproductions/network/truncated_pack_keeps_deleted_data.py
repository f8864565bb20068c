"""A segment in a truncated or missing object keeps the deleted data of the other collections in its pack. F1 leaves this open.

Promises: DEL-8, BAK-16 (other collections are unaffected).
Trigger: two collections share a pack. The pack loses its last byte, or with --fault missing its second 8 MiB object. The collection
at the start of the pack, which is intact, is deleted. --control leaves the pack intact.
Cause: copyDamagedSegment (internal/compactor/output.go) fails if it cannot read the whole range, so the pack stays referenced.
"""

import contextlib
import os
import pathlib
import secrets
import time

import numpy
from network_support import (
    COLLECTIONS_PATH,
    Cluster,
    HarnessError,
    encode_vectors,
    run_scenario,
    send_request,
    wait_until,
)

PURGE_AGE_SECONDS, TIMEOUT_SECONDS = 15, 50


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        shards=1,
        flush_age="1s",
        deletion_delay="1s",
        purge_age=f"{PURGE_AGE_SECONDS}s",
        backup_interval="0",
    )
    documents = {name: secrets.token_hex(16) for name in ("first", "second")}

    def find_locations(name):
        locations = []
        for path in pathlib.Path(cluster.store.directory, "objects-v1").glob(
            "*segments*"
        ):
            with contextlib.suppress(FileNotFoundError):
                if (position := path.read_bytes().find(documents[name].encode())) >= 0:
                    locations.append((path, position))
        return locations

    cluster.add_nodes("log", "log", 3)
    gateway = cluster.add_nodes("query", "query", 1)[0]
    collection_ids, row_count = (
        {name: gateway.create_collection(name) for name in documents},
        {"truncated": 1, "missing": 800}[options.fault],
    )
    for name, document in documents.items():
        gateway.require_success(
            collection_ids[name],
            "add",
            {
                "ids": [str(index) for index in range(row_count)],
                "documents": [document] + [None] * (row_count - 1),
                "embeddings": encode_vectors(
                    numpy.random.default_rng(1).standard_normal((row_count, 1536))
                ),
            },
        )
    time.sleep(2)
    cluster.add_nodes(
        "compactor", "compactor", 1
    )  # Both tails are due, so its first flush has both collections.
    for collection_id in collection_ids.values():
        gateway.wait_for_indexing(collection_id)
    part_paths = sorted(
        pathlib.Path(cluster.store.directory, "objects-v1").glob("*segments*")
    )
    if len({path.stem for path in part_paths}) != 1 or len(part_paths) != (
        2 if options.fault == "missing" else 1
    ):
        raise HarnessError(f"expected one pack, got part_paths={part_paths}")
    deleted_name = min(documents, key=find_locations)
    cluster.nodes["compactor-0"].stop_process()  # Its successor has no cached copy.
    cluster.store.stop_process()
    if not options.control and options.fault == "missing":
        part_paths[-1].unlink()
    elif not options.control:
        os.truncate(part_paths[-1], part_paths[-1].stat().st_size - 1)
    cluster.start_nodes([cluster.store])
    cluster.add_nodes("compactor", "second-compactor", 1)
    if (
        status := send_request(
            gateway.http_port, "DELETE", f"{COLLECTIONS_PATH}/{deleted_name}"
        )[0]
    ) != 200:
        raise HarnessError(f"delete collection: status={status}")
    start_time = time.monotonic()
    is_purged = bool(
        wait_until(
            lambda: not find_locations(deleted_name), TIMEOUT_SECONDS, interval=1
        )
    )
    return (
        not is_purged,
        f"expected the deleted document to leave the store within {PURGE_AGE_SECONDS} s; is_purged={is_purged} after {time.monotonic() - start_time:.0f} s",
    )


if __name__ == "__main__":
    run_scenario(run_test, fault="truncated")
