"""A query node with a round trip just below 250 ms still delays almost every write of a healthy node to the same collection.

Trigger: query-0 has a round trip of ROUND_TRIP_SECONDS to the log nodes. --control adds no delay.
Cause: hasSlowClient and isLongWait (lognode/deferral.go) both require more than minConfirmationTimeout.
"""

import collections
import contextlib
import queue
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

sys.dont_write_bytecode = True
from cluster_support import Cluster, run_scenario, wait_until

MAX_CONNECTION_COUNT, MAX_THREAD_COUNT = 5000, 1000


class LogProxy:
    """Forwards the log nodes' ports, and delays each direction of the connections of one process by delays[log node name] seconds."""

    def __init__(self, cluster: Cluster, source_name: str) -> None:
        self.delays: dict[str, float] = {}
        self.source_pid = cluster.nodes[source_name]["pid"]
        names = [name for name in cluster.nodes if name.startswith("log")]
        for name in names:
            cluster.kill_node(name)
        for name in names:
            port = int(cluster.nodes[name]["options"]["listen"].split(":")[1])
            cluster.nodes[name]["command"] += [
                f"--listen=127.0.0.1:{port + 100}",
                f"--advertise=127.0.0.1:{port}",
            ]
            start_thread(
                self.accept_connections,
                socket.create_server(("127.0.0.1", port)),
                name,
                port,
            )
            cluster.start_node(name)
        wait_until(lambda: all(map(cluster.is_ready, names)), "the log nodes are ready")

    def is_source(self, source_port: int, port: int) -> bool:
        output = subprocess.run(
            [
                "ss",
                "-4Htne",
                "state",
                "established",
                f"sport = :{source_port} and dport = :{port}",
            ],
            capture_output=True,
            text=True,
            check=False,
        ).stdout
        links = subprocess.run(
            ["ls", "-l", f"/proc/{self.source_pid}/fd"],
            capture_output=True,
            text=True,
            check=False,
        ).stdout
        return any(
            f"socket:[{word[4:]}]" in links
            for word in output.split()
            if word.startswith("ino:")
        )

    def accept_connections(self, listener: socket.socket, name: str, port: int) -> None:
        for _ in range(MAX_CONNECTION_COUNT):
            wait_until(
                lambda: threading.active_count() < MAX_THREAD_COUNT,
                f"thread_count is below {MAX_THREAD_COUNT}",
            )
            start_thread(self.forward_connection, listener.accept()[0], name, port)

    def forward_connection(self, client: socket.socket, name: str, port: int) -> None:
        try:
            server = socket.create_connection(("127.0.0.1", port + 100))
            source_port, delay_key = (
                client.getpeername()[1],
                [name],
            )  # Delayed until its owner is known.
        except OSError:
            client.close()
            return
        for source, destination in ((client, server), (server, client)):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks: queue.SimpleQueue = queue.SimpleQueue()
            start_thread(self.read_chunks, source, chunks)
            start_thread(self.write_chunks, destination, chunks, delay_key)
        if not self.is_source(source_port, port):
            delay_key[0] = ""

    def read_chunks(self, source: socket.socket, chunks: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunks.put((time.monotonic(), chunk))
        chunks.put(None)

    def write_chunks(
        self,
        destination: socket.socket,
        chunks: queue.SimpleQueue,
        delay_key: list[str],
    ) -> None:
        with contextlib.suppress(OSError):
            for arrival_time, chunk in iter(chunks.get, None):
                while time.monotonic() < arrival_time + self.delays.get(
                    delay_key[0], 0
                ):
                    time.sleep(0.005)
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)


def start_thread(function: Callable, *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


ROUND_TRIP_SECONDS = 0.2
LOAD_SECONDS = 12


def check_slow_link(port: int, is_control: bool) -> tuple[bool, str]:
    with Cluster(
        port,
        "--query-cache-bytes 256MiB --wal-bytes 256MiB --disk-cache-bytes 256MiB --shards 3",
    ) as cluster:
        proxy = LogProxy(cluster, "query-0")
        time.sleep(3)
        path, is_finished = cluster.create_collection("memories"), threading.Event()
        baseline_path = cluster.create_collection("baseline")
        results = collections.defaultdict(list)

        def send_write(label: str, node_name: str, route: str, body: Any) -> None:
            start_time = time.monotonic()
            status, _ = cluster.send_request(
                cluster.get_endpoint_index(node_name),
                "POST",
                (baseline_path if label == "baseline" else path) + route,
                body,
            )
            results[label].append((time.monotonic() - start_time, status))

        def send_upserts(label: str, node_name: str) -> None:
            while not is_finished.wait(0.01):
                send_write(
                    label,
                    node_name,
                    "/upsert",
                    {"ids": [label], "embeddings": [[1, 0]], "documents": [label]},
                )

        def send_deletes() -> None:
            while not is_finished.wait(0.05):
                send_write(
                    "healthy_delete",
                    "query-1",
                    "/delete",
                    {"where_document": {"$regex": "^healthy.*t$"}},
                )

        proxy.delays = (
            {} if is_control else dict.fromkeys(cluster.nodes, ROUND_TRIP_SECONDS / 2)
        )
        threads = []
        for _ in range(16):
            threads.append(start_thread(send_upserts, "slow_upsert", "query-0"))
            time.sleep(0.3)
        threads += [
            start_thread(send_upserts, "healthy_upsert", "query-1"),
            start_thread(send_upserts, "baseline", "query-1"),
            start_thread(send_deletes),
        ]
        time.sleep(LOAD_SECONDS)
        is_finished.set()
        for thread in threads:
            thread.join()
        for label, samples in sorted(results.items()):
            print(
                f"{label}: statuses={dict(collections.Counter(status for _, status in samples))} "
                f"median={sorted(samples)[len(samples) // 2][0]:.3f} s maximum={max(samples)[0]:.3f} s"
            )
        stall_count, baseline_count = (
            sum(latency > 0.1 for latency, _ in results[label])
            for label in ("healthy_upsert", "baseline")
        )
        return (
            stall_count >= 30 + 2 * baseline_count,
            f"{stall_count} upserts through the healthy node took over 0.1 s, and {baseline_count} in another collection",
        )


if __name__ == "__main__":
    run_scenario(__doc__, check_slow_link)
