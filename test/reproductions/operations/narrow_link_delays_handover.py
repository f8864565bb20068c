"""A leader behind a saturated link keeps a shard for more than 10 s.

Trigger: twenty clients upsert documents of 45 kB, and the link from one of three log nodes to its peers
drops to --link-bytes-per-second. --control delays each transmission by 50 ms instead, and writes small documents.
"""

import contextlib
import os
import re
import socket
import struct
import threading
import time
from pathlib import Path

from operations_support import (
    Cluster,
    get_binary,
    run_scenario,
    start_nodes,
    wait_until,
)

COLLECTION_COUNT = 20
MAX_HANDOVER_SECONDS = 10
MEASUREMENT_SECONDS = 16


def get_peer_inode(connection):
    """Returns the inode of the other end of an accepted loopback connection, or 0 if it is closed. See sock_diag(7)."""
    netlink_sock_diag, sock_diag_by_family, address = (
        4,
        20,
        socket.inet_aton("127.0.0.1").ljust(16, b"\0"),
    )
    request = (
        struct.pack("BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF)
        + struct.pack("!HH", connection.getpeername()[1], connection.getsockname()[1])
        + 2 * address
        + bytes(4)
        + 8 * b"\xff"
    )
    with socket.socket(
        socket.AF_NETLINK, socket.SOCK_RAW, netlink_sock_diag
    ) as netlink:
        netlink.send(
            struct.pack("IHHII", 16 + len(request), sock_diag_by_family, 1, 0, 0)
            + request
        )
        reply = netlink.recv(4096)
    return (
        struct.unpack_from("I", reply, 84)[0]
        if struct.unpack_from("H", reply, 4)[0] == sock_diag_by_family
        else 0
    )


def is_opened_by(connection, node):
    """Reports whether the process of node owns the other end of an accepted loopback connection."""
    target = f"socket:[{get_peer_inode(connection)}]"
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(path) == target:
                return True
    return False


class Link:
    """Proxies the log nodes' listeners, and throttles what slow_node sends on the connections that it opens."""

    def __init__(self, slow_node, options):
        self.slow_node, self.options = slow_node, options
        self.is_throttled, self.send_time, self.lock = False, 0, threading.Lock()

    def reserve_bandwidth(self, byte_count):
        """Returns the seconds until byte_count bytes are transmitted."""
        if self.options.control:
            return 0.05
        with self.lock:
            self.send_time = max(self.send_time, time.monotonic() - 0.01)
            self.send_time += byte_count / self.options.link_bytes_per_second
            return max(0, self.send_time - time.monotonic())

    def copy_bytes(self, source, destination, is_from_slow_node):
        with contextlib.suppress(OSError):
            while data := source.recv(8192 if is_from_slow_node else 1 << 17):
                if is_from_slow_node and self.is_throttled:
                    time.sleep(self.reserve_bandwidth(len(data)))
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def forward_connection(self, client, port):
        with (
            contextlib.suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", port)) as server,
        ):
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_from_slow_node = is_opened_by(client, self.slow_node)
            reply_thread = start_thread(self.copy_bytes, server, client, False)
            self.copy_bytes(client, server, is_from_slow_node)
            reply_thread.join()

    def accept_connections(self, listener, port):
        while True:
            start_thread(self.forward_connection, listener.accept()[0], port)

    def start_proxy(self, node):
        """Listens on node.rpc_port, and moves the node to its unused query_port."""
        node.arguments.remove(f"--listen=127.0.0.1:{node.rpc_port}")
        node.arguments += [
            f"--listen=127.0.0.1:{node.query_port}",
            f"--advertise=127.0.0.1:{node.rpc_port}",
        ]
        listener = socket.create_server(("127.0.0.1", node.rpc_port))
        start_thread(self.accept_connections, listener, node.query_port)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def count_leaderships(cluster, node):
    metrics = cluster.read_metrics(node)
    return int(re.search(r"^logvec_raft_leaders\S* (\d+)", metrics, re.MULTILINE)[1])


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_binary())
    log_nodes = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=9"
    )
    cluster.set_seeds(log_nodes)
    slow_node = log_nodes[0]
    link = Link(slow_node, options)
    for node in log_nodes:
        link.start_proxy(node)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node, cluster.define_node("compactor", "compactor")])
    api = cluster.get_api(query_node)
    paths = [api.create_collection(f"memories-{i}") for i in range(COLLECTION_COUNT)]
    document = "d" * (10 if options.control else 45_000)
    body = {"ids": ["a"], "embeddings": [[0, 1]], "documents": [document]}

    def write_records(path):
        while True:
            api.send("POST", path + "/upsert", body)
            time.sleep(0.1)

    def has_leaderships():
        return count_leaderships(cluster, slow_node) > 0

    for path in paths:
        start_thread(write_records, path)
    time.sleep(5)
    if not wait_until(has_leaderships, 10):
        return False, f"inconclusive: {slow_node.name} led no shard before the fault"
    link.is_throttled, fault_time = True, time.monotonic()
    leadership_seconds = 0
    while (elapsed_seconds := time.monotonic() - fault_time) < MEASUREMENT_SECONDS:
        if has_leaderships():
            leadership_seconds = elapsed_seconds
        time.sleep(0.2)
    return leadership_seconds > MAX_HANDOVER_SECONDS, (
        f"{slow_node.name} led a shard {leadership_seconds:.1f} s after the fault; "
        f"expected at most {MAX_HANDOVER_SECONDS} s"
    )


def add_arguments(parser):
    parser.add_argument("--link-bytes-per-second", type=int, default=250_000)


if __name__ == "__main__":
    run_scenario(run_test, add_arguments)
