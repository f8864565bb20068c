"""One large fork tree keeps `cluster reshard` from reaching its shard count.

Trigger: a partitioned collection has many forks, within the limit of 4,096. They share its slot, whose manifests then
exceed the 47 MiB of one command. A low --partition-rows gives a small collection a long manifest. --control makes 20 forks.
"""

import argparse
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import xxhash
from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.processes import start_thread
from harness.runner import run_scenario

FORK_COUNT, RECORD_COUNT, MOVE_TIMEOUT = 3500, 5000, 45


def check_move(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    cluster = ManualCluster(
        directory, options.port, LOGVEC_WAL_BYTES="1GiB", LOGVEC_PROCESSORS="4"
    )
    client = cluster.start_server("--flush-age=1s", "--partition-rows=3")
    paths = [client.create_collection(f"notes-{index}") for index in range(40)]
    # The slots with the highest hashes move first.
    path = max(
        paths,
        key=lambda path: xxhash.xxh64_intdigest(
            uuid.UUID(path.rpartition("/")[2]).bytes
        ),
    )
    client.require_success(
        "POST",
        path + "/add",
        {
            "ids": [f"r{index}" for index in range(RECORD_COUNT)],
            "embeddings": [[index, 1] for index in range(RECORD_COUNT)],
        },
    )
    client.wait_until_indexed(path)
    time.sleep(8)
    start_time = time.monotonic()
    with ThreadPoolExecutor(32) as executor:
        names = [
            f"fork-{index}" for index in range(20 if options.control else FORK_COUNT)
        ]
        list(
            executor.map(
                lambda name: client.require_success(
                    "POST", path + "/fork", {"new_name": name}
                ),
                names,
            )
        )
    print(f"the forks took {time.monotonic() - start_time:.0f} s", flush=True)
    results: list[tuple[int | None, str]] = []
    thread = start_thread(
        lambda: results.append(
            cluster.run_command(
                "cluster", "reshard", "--shards=2", timeout=options.timeout
            )
        )
    )
    durations = [0.0]
    while thread.is_alive():
        start_time = time.monotonic()
        client.send_request("POST", path + "/delete", {"ids": ["absent"]})
        durations.append(time.monotonic() - start_time)
        time.sleep(0.05)
    status, output = results[0]
    require(status in (0, None), f"cluster reshard: {output[-300:]}")
    aborted_count = sum(
        cluster.nodes["server-0"].read_metrics(
            'logvec_shard_slots_total{outcome="aborted"'
        )
    )
    return (
        status is None,
        f"{output.strip().splitlines()[-1]} {aborted_count=:.0f}; the slowest write took {max(durations):.1f} s",
    )


run_scenario(
    check_move,
    lambda parser: parser.add_argument(
        "--timeout", type=int, default=MOVE_TIMEOUT, help="seconds for the moves"
    ),
)
