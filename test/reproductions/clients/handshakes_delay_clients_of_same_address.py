"""One client's TLS handshakes delay other new connections from the same address by seconds.

Trigger: a client keeps 600 handshakes pending for 15 s, against an RSA key of 4,096 bits.
--control gives that client its own loopback address. The latency is compared with that of
simultaneous requests from a third address.
"""

import argparse
import concurrent.futures
import contextlib
import os
import selectors
import shutil
import signal
import socket
import ssl
import subprocess
import time

from harness.conditions import MissingPrerequisiteError
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

HANDSHAKE_COUNT, LOAD_SECONDS, PROBE_COUNT = 600, 15, 40
SHARED_ADDRESS, REFERENCE_ADDRESS, CONTROL_ADDRESS = (
    "127.0.0.2",
    "127.0.0.3",
    "127.0.0.4",
)

FLAGS = "--no-restart --log-nodes 1 --query-nodes 1 --compactors 1 --shards 2 --query-cache-bytes 1GiB --disk-cache-bytes 1GiB --wal-bytes 512MiB"


@contextlib.contextmanager
def start_tls_node(cluster, key_bits):
    """Restarts the first query node with a certificate, and yields a client context that trusts it."""
    certificate_path, key_path = (
        os.path.join(cluster.directory, name) for name in ("api.crt", "api.key")
    )
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            f"rsa:{key_bits}",
            "-nodes",
            "-subj",
            "/CN=localhost",
            "-addext",
            "subjectAltName=DNS:localhost",
            "-keyout",
            key_path,
            "-out",
            certificate_path,
        ],
        check=True,
        capture_output=True,
    )
    context, node = (
        ssl.create_default_context(cafile=certificate_path),
        cluster.list_nodes("query")[0],
    )
    deadline = time.monotonic() + 60
    node.stop(signal.SIGKILL, 60)
    node.start("--tls-cert", certificate_path, "--tls-key", key_path)
    try:
        while True:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(
                    ("127.0.0.1", cluster.clients[0].port), timeout=10
                ) as connection,
                context.wrap_socket(connection, server_hostname="localhost") as session,
            ):
                session.sendall(b"GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n")
                if session.recv(4096).startswith(b"HTTP/1.1 200"):
                    break
            if time.monotonic() > deadline:
                raise RuntimeError("the TLS node was not ready within 60 s")
            time.sleep(0.2)
        yield context
    finally:
        node.stop(signal.SIGKILL)


def run_handshake_load(context, port, source_address):
    """Replaces each connection once the server has answered its ClientHello. Returns the number of answers."""
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(
            ssl.MemoryBIO(), output, server_hostname="localhost"
        ).do_handshake()
    client_hello, deadline, answer_count = (
        output.read(),
        time.monotonic() + LOAD_SECONDS,
        0,
    )
    with selectors.DefaultSelector() as selector:
        while time.monotonic() < deadline:
            for _ in range(HANDSHAKE_COUNT - len(selector.get_map())):
                connection = socket.create_connection(
                    ("127.0.0.1", port), 30, (source_address, 0)
                )
                connection.sendall(client_hello)
                selector.register(connection, selectors.EVENT_READ)
            for entry, _ in selector.select(0.1):
                selector.unregister(entry.fileobj).fileobj.close()
                answer_count += 1
        for entry in list(selector.get_map().values()):
            entry.fileobj.close()
    return answer_count


def measure_request(context, port, source_address, key):
    """Returns the seconds that a request on a new connection takes, or infinity if the connection fails."""
    start_time = time.monotonic()
    try:
        with context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), 40, (source_address, 0)),
            server_hostname="localhost",
        ) as session:
            session.sendall(
                f"GET /api/v2/auth/identity HTTP/1.1\r\nHost: localhost\r\nx-chroma-token: {key}\r\n\r\n".encode()
            )
            response = session.recv(4096)
    except OSError:
        return float("inf")
    if not response.startswith(b"HTTP/1.1 200"):
        raise RuntimeError(f"identity returned response={response!r}")
    return time.monotonic() - start_time


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    if not shutil.which("openssl"):
        raise MissingPrerequisiteError("openssl is not in PATH")
    with start_supervised_cluster(directory, options.port, FLAGS) as cluster:
        key, port = cluster.clients[0].create_tenant("acme")[0], cluster.clients[0].port
        with (
            start_tls_node(cluster, 4096) as context,
            concurrent.futures.ThreadPoolExecutor(2 * PROBE_COUNT + 1) as executor,
        ):
            load = executor.submit(
                run_handshake_load,
                context,
                port,
                CONTROL_ADDRESS if options.control else SHARED_ADDRESS,
            )
            time.sleep(2)
            probes = {SHARED_ADDRESS: [], REFERENCE_ADDRESS: []}
            for _ in range(PROBE_COUNT):
                for address, futures in probes.items():
                    futures.append(
                        executor.submit(measure_request, context, port, address, key)
                    )
                    time.sleep(0.05)
            shared_p90, reference_p90 = (
                sorted(future.result() for future in futures)[PROBE_COUNT * 9 // 10 - 1]
                for futures in probes.values()
            )
            answer_count = load.result()
    if reference_p90 == float("inf"):
        raise RuntimeError(
            f"connections from reference_address={REFERENCE_ADDRESS} failed"
        )
    return shared_p90 > max(0.5, 5 * reference_p90), (
        f"expected similar latencies; shared_address_p90={shared_p90:.2f} s, reference_address_p90={reference_p90:.2f} s, answer_count={answer_count}"
    )


if __name__ == "__main__":
    run_scenario(run_test)
