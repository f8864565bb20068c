"""The connection pool of Client, on http.client. journal/decisions/clients.md compares the HTTP libraries."""

import contextlib
import functools
import http.client
import os
import selectors
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import urlsplit

from logvec.transport import AttemptError, Request, Response

# Further concurrent requests open a connection each in Client, and wait for one in AsyncClient.
POOL_SIZE = 100


class ConnectionSettings(NamedTuple):
    # The scheme, host and port.
    origin: str
    attempt_timeout_seconds: float
    ssl_context: ssl.SSLContext | None


def is_readable(connection: http.client.HTTPConnection) -> bool:
    # poll needs one system call, and Windows lacks it.
    with getattr(selectors, "PollSelector", selectors.SelectSelector)() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def exchange_messages(
    connection: http.client.HTTPConnection, request: Request
) -> Response:
    # A server that refuses a large body closes the connection before its end, but its response is still readable.
    with contextlib.suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
        connection.request(*request)
    response = connection.getresponse()
    return Response(
        response.status, response.read(), response.getheader("Retry-After", "")
    )


class BlockingCalls:
    """The part of Connection that all blocking HTTP libraries share."""

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    def watch_cancellation(self) -> Callable[[], bool]:
        return lambda: False


class BlockingConnection(BlockingCalls):
    """A request takes an idle connection, and returns it only after a complete response."""

    def __init__(self, settings: ConnectionSettings) -> None:
        parts = urlsplit(settings.origin)
        connection_type: Callable[..., http.client.HTTPConnection] = (
            http.client.HTTPConnection
        )
        if parts.scheme == "https":
            context = settings.ssl_context or ssl.create_default_context()
            connection_type = functools.partial(
                http.client.HTTPSConnection, context=context
            )
        self.create_connection = functools.partial(
            connection_type, parts.netloc, timeout=settings.attempt_timeout_seconds
        )
        # A forked process that used its parent's sockets could read the responses of the parent's requests.
        self.idle_connections: deque[tuple[int, http.client.HTTPConnection]] = deque()
        self.is_closed = False

    def take_connection(self) -> http.client.HTTPConnection:
        if self.is_closed:
            raise RuntimeError("the client is closed")
        with contextlib.suppress(IndexError):
            while True:
                process_id, connection = self.idle_connections.pop()
                # An idle socket is readable once the server has closed it.
                if process_id == os.getpid() and not is_readable(connection):
                    return connection
                connection.close()
        connection = self.create_connection()
        try:
            connection.connect()
        except ssl.SSLCertVerificationError:
            raise
        except OSError as error:
            raise AttemptError(error, is_unsent=True) from error
        return connection

    async def send_request(self, request: Request) -> Response:
        connection = self.take_connection()
        try:
            response = exchange_messages(connection, request)
        except BaseException as error:
            connection.close()
            if isinstance(error, OSError | http.client.HTTPException):
                raise AttemptError(error, is_unsent=False) from error
            raise
        has_room = not self.is_closed and len(self.idle_connections) < POOL_SIZE
        if connection.sock is not None and has_room:
            self.idle_connections.append((os.getpid(), connection))
        else:
            connection.close()
        return response

    async def close(self) -> None:
        self.is_closed = True
        with contextlib.suppress(IndexError):
            while True:
                self.idle_connections.pop()[1].close()
