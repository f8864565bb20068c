"""A write that a proxy delivers late, without its client's close, undoes a later delete.

Trigger: a proxy buffers an upsert. The client times out, closes its connection, and deletes the
record. The proxy then forwards the upsert. --control also forwards the close.
"""

import argparse
import contextlib
import socket

from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster


def check_late_request(
    directory: str, options: argparse.Namespace
) -> tuple[object, str]:
    flags = "--no-restart --servers 1 --shards 1 --query-cache-bytes 256MiB --wal-bytes 256MiB --disk-cache-bytes 256MiB"
    with (
        start_supervised_cluster(directory, options.port, flags) as cluster,
        socket.create_server(("127.0.0.1", options.port + 190)) as listener,
    ):
        path, body = (
            cluster.clients[0].create_collection("memories"),
            {"ids": ["a"], "embeddings": [[1, 0]]},
        )
        cluster.clients[0].require_success("POST", path + "/upsert", body)
        cluster.clients[0].with_options(
            port=options.port + 190, timeout=1
        ).send_request("POST", path + "/upsert", body)
        with listener.accept()[0] as client, client.makefile("rb") as stream:
            request = stream.read()
        cluster.clients[0].require_success("POST", path + "/delete", {"ids": ["a"]})
        (server,) = cluster.list_nodes("server")
        with socket.create_connection(
            ("127.0.0.1", cluster.clients[0].port), 30
        ) as upstream:
            # The pause lets the request and the control's close arrive together.
            server.pause()
            upstream.sendall(request)
            if options.control:
                upstream.shutdown(socket.SHUT_WR)
            server.resume()
            with contextlib.suppress(OSError):
                upstream.recv(4096)
        ids = cluster.clients[0].require_success("POST", path + "/get", {})["ids"]
        return bool(ids), f"expected ids=[] after the delete; got ids={ids}"


if __name__ == "__main__":
    run_scenario(check_late_request)
