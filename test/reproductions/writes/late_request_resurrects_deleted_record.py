"""A write that a proxy delivers late, without its client's close, undoes a later delete.

Trigger: a proxy buffers an upsert. The client times out, closes its connection, and deletes the
record. The proxy then forwards the upsert. --control also forwards the close.
"""

import contextlib
import socket
from urllib.parse import urlparse

from cluster_support import Cluster, run_scenario, send_http_request


def check_late_request(port: int, is_control: bool) -> tuple[bool, str]:
    flags = "--servers 1 --shards 1 --query-cache-bytes 256MiB --wal-bytes 256MiB --disk-cache-bytes 256MiB"
    with (
        Cluster(port, flags) as cluster,
        socket.create_server(("127.0.0.1", port + 190)) as listener,
    ):
        path, body = (
            cluster.create_collection("memories"),
            {"ids": ["a"], "embeddings": [[1, 0]]},
        )
        cluster.require_success(0, "POST", path + "/upsert", body)
        send_http_request(
            f"http://127.0.0.1:{port + 190}",
            "POST",
            path + "/upsert",
            body,
            {"x-chroma-token": cluster.admin_key},
            1,
        )
        with listener.accept()[0] as client, client.makefile("rb") as stream:
            request = stream.read()
        cluster.require_success(0, "POST", path + "/delete", {"ids": ["a"]})
        server_name = next(
            name
            for name, node in cluster.nodes.items()
            if "http-listen" in node["options"]
        )
        with socket.create_connection(
            ("127.0.0.1", urlparse(cluster.endpoints[0]).port), 30
        ) as upstream:
            # The pause lets the request and the control's close arrive together.
            cluster.pause_node(server_name)
            upstream.sendall(request)
            if is_control:
                upstream.shutdown(socket.SHUT_WR)
            cluster.resume_node(server_name)
            with contextlib.suppress(OSError):
                upstream.recv(4096)
        ids = cluster.require_success(0, "POST", path + "/get", {})["ids"]
        return bool(ids), f"expected ids=[] after the delete; got ids={ids}"


if __name__ == "__main__":
    run_scenario(__doc__, check_late_request)
