"""An HTTP proxy on loopback that records requests, and drops, delays or repeats them."""

import http.client
import socket
import ssl
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import urlsplit

# A status and a body, or None to close the connection without a response.
Reply = tuple[int, bytes] | None


class ProxiedRequest(NamedTuple):
    method: str
    target: str
    # The names are in lower case.
    headers: dict[str, str]
    content: bytes


Fault = Callable[[ProxiedRequest], Reply]


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name.lower(): value for name, value in self.headers.items()}
        request = ProxiedRequest(self.command, self.path, headers, content)
        self.server.requests.append(request)
        reply = self.server.handle_proxied_request(request)
        if reply is None:
            self.close_connection = True
            return
        self.send_response(reply[0])
        self.send_header("Content-Length", str(len(reply[1])))
        self.send_header("Set-Cookie", "session=1")
        self.send_header("Location", "/elsewhere")
        if reply[0] == 429:
            self.send_header("Retry-After", "3600")
        self.end_headers()
        self.wfile.write(reply[1])

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = handle_request

    def log_message(self, *arguments):
        pass


class FaultProxy(ThreadingHTTPServer):
    request_queue_size = socket.SOMAXCONN

    def __init__(self, upstream_url: str, ssl_context: ssl.SSLContext | None = None):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.upstream_address = urlsplit(upstream_url).netloc
        self.url = f"http://127.0.0.1:{self.server_port}"
        if ssl_context:
            self.socket = ssl_context.wrap_socket(self.socket, server_side=True)
            self.url = self.url.replace("http:", "https:")
        self.requests: list[ProxiedRequest] = []
        self.held_requests: list[ProxiedRequest] = []
        self.faults: list[tuple[str, Fault]] = []
        self.sockets: list[socket.socket] = []
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    @property
    def connection_count(self) -> int:
        return len(self.sockets)

    def process_request(self, client_socket, address):
        self.sockets.append(client_socket)
        super().process_request(client_socket, address)

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def inject_faults(self, target_suffix: str, *faults: Fault) -> None:
        """Pass the next requests whose target ends with target_suffix to faults, one to each."""
        self.faults += [(target_suffix, fault) for fault in faults]

    def handle_proxied_request(self, request: ProxiedRequest) -> Reply:
        for index, (target_suffix, fault) in enumerate(self.faults):
            if request.target.endswith(target_suffix):
                del self.faults[index]
                return fault(request)
        return self.forward_request(request)

    def forward_request(self, request: ProxiedRequest) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.upstream_address, timeout=60)
        try:
            connection.request(
                request.method, request.target, request.content, request.headers
            )
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def drop_request(self, request: ProxiedRequest) -> Reply:
        return None

    def drop_response(self, request: ProxiedRequest) -> Reply:
        self.forward_request(request)
        return None

    def repeat_request(self, request: ProxiedRequest) -> Reply:
        self.forward_request(request)
        return self.forward_request(request)

    def hold_request(self, request: ProxiedRequest) -> Reply:
        """Answer with 504, and keep request for deliver_held_requests."""
        self.held_requests.append(request)
        return 504, b"<html>Gateway timeout</html>"

    def deliver_held_requests(self) -> None:
        while self.held_requests:
            self.forward_request(self.held_requests.pop())
