"""The body of a request is answered as a second request, where RFC 9112, section 5.1, requires 400.

Trigger: a space precedes the colon of Content-Length. --control omits the space.
"""

import argparse
import contextlib
import re
import socket

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

BODY = "GET /api/v2/version HTTP/1.1\r\nHost: logvec\r\n\r\n"


def check_framing(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    client = ManualCluster(directory, options.port).start_server()
    path = client.create_collection("notes")
    separator = ":" if options.control else " :"
    request = f"POST {path}/get HTTP/1.1\r\nHost: logvec\r\nx-chroma-token: {client.key}\r\nContent-Length{separator} {len(BODY)}\r\n\r\n{BODY}"
    with socket.create_connection(("127.0.0.1", client.port), timeout=30) as connection:
        connection.sendall(request.encode())
        received = require(connection.recv(1 << 16), "a response")
        connection.settimeout(3)
        with contextlib.suppress(OSError):
            while chunk := connection.recv(1 << 16):
                received += chunk
    statuses = re.findall(r"HTTP/1\.1 (\d{3})", received.decode())
    return len(statuses) > 1, f"one request got {statuses=}"


run_scenario(check_framing)
