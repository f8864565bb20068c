"""Updates that grow one record take a query node far above its --query-cache-bytes of 1 GiB.

Trigger: 8 clients send 64 updates that each add 15 metadata values of 1 MB to one record, while another client counts
the collection. The peak varies, so this repeats in up to ROUND_COUNT collections, until RssAnon exceeds MAX_MIB.
--control replaces the same 15 keys, so the record stays below 16 MiB.
"""

import argparse
import time

from harness.client import Client
from harness.conditions import require
from harness.node import Node
from harness.processes import start_thread
from harness.runner import run_scenario
from harness.separate_roles import create_tenant_client, start_separate_roles

UPDATE_COUNT, CLIENT_COUNT, ROUND_COUNT, MAX_MIB = 64, 8, 3, 1400
ENCODED_VALUE = b'"' + b"x" * 1_000_000 + b'"'


def send_updates(
    client: Client, path: str, prefixes: list[int], statuses: list[int]
) -> None:
    for prefix in prefixes:
        fields = b",".join(
            b'"k%d-%d":%s' % (prefix, key, ENCODED_VALUE) for key in range(15)
        )
        body = b'{"ids":["a"],"metadatas":[{%s}]}' % fields
        statuses.append(client.send_request("POST", path + "/update", body)[0])


def measure_peak_mib(client: Client, path: str, node: Node, is_growing: bool) -> int:
    client.require_success(
        "POST", path + "/add", {"ids": ["a"], "embeddings": [[1, 2]]}
    )
    statuses: list[int] = []
    prefixes = [index if is_growing else 0 for index in range(UPDATE_COUNT)]
    threads = [
        start_thread(
            send_updates, client, path, prefixes[index::CLIENT_COUNT], statuses
        )
        for index in range(CLIENT_COUNT)
    ]
    peak_mib, end_time = 0, time.monotonic() + 5

    def send_counts() -> None:
        while time.monotonic() < end_time:
            client.send_request("GET", path + "/count")
            time.sleep(0.2)

    start_thread(send_counts)
    while peak_mib <= MAX_MIB and time.monotonic() < end_time:
        time.sleep(0.02)
        peak_mib = max(peak_mib, node.read_anonymous_bytes() >> 20)
        if any(thread.is_alive() for thread in threads):
            end_time = time.monotonic() + 5
    require(
        peak_mib > MAX_MIB or {200, 429} & set(statuses),
        f"status 200 or 429: {statuses=}",
    )
    return peak_mib


def check_memory(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster, [node] = start_separate_roles(
        directory, options.port, LOGVEC_QUERY_CACHE_BYTES="1GiB"
    )
    client, database_path = create_tenant_client(cluster, node, "sender")
    peaks_mib: list[int] = []
    while len(peaks_mib) < ROUND_COUNT and max(peaks_mib, default=0) <= MAX_MIB:
        path = client.create_collection(f"notes-{len(peaks_mib)}", database_path)
        peaks_mib.append(measure_peak_mib(client, path, node, not options.control))
    return max(peaks_mib) > MAX_MIB, f"RssAnon: {peaks_mib=}, limit={MAX_MIB}"


run_scenario(check_memory)
