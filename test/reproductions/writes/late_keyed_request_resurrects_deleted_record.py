"""A write with an idempotency key and an issue time, which a proxy delivers late, must not undo a later delete.

Trigger: a proxy buffers two upserts. The client times out, repeats the first, cancels the second, and deletes
both records. The proxy forwards the upserts at once, and again after their keys have expired. --control
forwards nothing.
"""

import socket
import time
from urllib.parse import urlparse

from cluster_support import Cluster, run_scenario, send_http_request

EXPIRY_TIMEOUT_SECONDS = 60


def forward_request(endpoint: str, request: bytes) -> int:
    with (
        socket.create_connection(
            ("127.0.0.1", urlparse(endpoint).port), 30
        ) as upstream,
        upstream.makefile("rb") as stream,
    ):
        upstream.sendall(request)
        return int(stream.readline().split()[1])


def check_late_requests(port: int, is_control: bool) -> tuple[bool, str]:
    flags = "--servers 1 --shards 1 --query-cache-bytes 256MiB --wal-bytes 256MiB --disk-cache-bytes 256MiB"
    with (
        Cluster(port, flags + " --idempotency-age 8s") as cluster,
        socket.create_server(("127.0.0.1", port + 190)) as listener,
    ):
        path, endpoint = cluster.create_collection("memories"), cluster.endpoints[0]
        requests = []
        for record_id, route in [("repeated", "upsert"), ("canceled", "cancel")]:
            body = {"ids": [record_id], "embeddings": [[1, 0]]}
            headers = {
                "x-chroma-token": cluster.admin_key,
                "Idempotency-Key": record_id,
                "X-Logvec-Issue-Time": cluster.require_success(
                    0, "POST", path + "/issue_time"
                )["issue_time"],
            }
            send_http_request(
                f"http://127.0.0.1:{port + 190}",
                "POST",
                path + "/upsert",
                body,
                headers,
                0.2,
            )
            with listener.accept()[0] as client, client.makefile("rb") as stream:
                requests.append(stream.read())
            status, response = send_http_request(
                endpoint,
                "POST",
                f"{path}/{route}",
                body if route == "upsert" else {},
                headers,
                30,
            )
            if status != 200:
                raise RuntimeError(f"{route} has status={status}: {response}")
        cluster.require_success(
            0, "POST", path + "/delete", {"ids": ["repeated", "canceled"]}
        )
        deadline = time.monotonic() + EXPIRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            statuses = [
                forward_request(endpoint, request)
                for request in requests
                if not is_control
            ]
            ids = cluster.require_success(0, "POST", path + "/get", {})["ids"]
            if ids or all(status == 412 for status in statuses):
                return (
                    bool(ids),
                    f"expected ids=[] after the delete; got ids={ids} and statuses={statuses}",
                )
            time.sleep(0.1)
        raise TimeoutError(f"the keys did not expire within {EXPIRY_TIMEOUT_SECONDS} s")


if __name__ == "__main__":
    run_scenario(__doc__, check_late_requests)
