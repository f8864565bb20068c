"""A write with an idempotency key and an issue time, which a proxy delivers late, must not undo a later delete.

Trigger: a proxy buffers two upserts. The client times out, repeats the first, cancels the second, and deletes
both records. The proxy forwards the upserts at once, and again after their keys have expired. --control
forwards nothing.
"""

import argparse
import socket
import time

from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

EXPIRY_TIMEOUT_SECONDS = 60


def forward_request(port: int, request: bytes) -> int:
    with (
        socket.create_connection(("127.0.0.1", port), 30) as upstream,
        upstream.makefile("rb") as stream,
    ):
        upstream.sendall(request)
        return int(stream.readline().split()[1])


def check_late_requests(
    directory: str, options: argparse.Namespace
) -> tuple[object, str]:
    flags = "--no-restart --servers 1 --shards 1 --query-cache-bytes 256MiB --wal-bytes 256MiB --disk-cache-bytes 256MiB"
    with (
        start_supervised_cluster(
            directory, options.port, flags + " --idempotency-age 8s"
        ) as cluster,
        socket.create_server(("127.0.0.1", options.port + 190)) as listener,
    ):
        client = cluster.clients[0]
        path = client.create_collection("memories")
        requests = []
        for record_id, route in [("repeated", "upsert"), ("canceled", "cancel")]:
            body = {"ids": [record_id], "embeddings": [[1, 0]]}
            headers = {
                "Idempotency-Key": record_id,
                "X-Logvec-Issue-Time": client.require_success(
                    "POST", path + "/issue_time"
                )["issue_time"],
            }
            client.with_options(port=options.port + 190, timeout=0.2).send_request(
                "POST", path + "/upsert", body, headers
            )
            with (
                listener.accept()[0] as connection,
                connection.makefile("rb") as stream,
            ):
                requests.append(stream.read())
            status, response = client.send_request(
                "POST", f"{path}/{route}", body if route == "upsert" else {}, headers
            )
            if status != 200:
                raise RuntimeError(f"{route} has status={status}: {response}")
        client.require_success(
            "POST", path + "/delete", {"ids": ["repeated", "canceled"]}
        )
        deadline = time.monotonic() + EXPIRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            statuses = [
                forward_request(client.port, request)
                for request in requests
                if not options.control
            ]
            ids = client.require_success("POST", path + "/get", {})["ids"]
            if ids or all(status == 412 for status in statuses):
                return (
                    bool(ids),
                    f"expected ids=[] after the delete; got ids={ids} and statuses={statuses}",
                )
            time.sleep(0.1)
        raise TimeoutError(f"the keys did not expire within {EXPIRY_TIMEOUT_SECONDS} s")


if __name__ == "__main__":
    run_scenario(check_late_requests)
