"""The retry rules on the HTTP session of a chromadb client."""

from dataclasses import dataclass

import httpx

from logvec.blocking import run_blocking
from logvec.connections import BlockingCalls
from logvec.transport import (
    ATTEMPT_TIMEOUT_SECONDS,
    AttemptError,
    Request,
    Response,
    Transport,
)

# These precede the first byte of a request.
UNSENT_REQUEST_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
CHROMADB_WRITE_ROUTES = {"add", "upsert", "update", "delete", "conditional/commit"}


@dataclass(frozen=True)
class SessionConnection(BlockingCalls):
    """The path of its requests is a whole URL."""

    session: httpx.Client

    async def send_request(self, request: Request) -> Response:
        try:
            response = self.session.request(
                request.method,
                request.path,
                content=request.content,
                headers=request.headers,
                timeout=ATTEMPT_TIMEOUT_SECONDS,
            )
        except httpx.TransportError as error:
            is_unsent = isinstance(error, UNSENT_REQUEST_ERRORS)
            raise AttemptError(error, is_unsent) from error
        return Response(
            response.status_code,
            response.content,
            response.headers.get("Retry-After", ""),
        )


class SessionTransport(Transport):
    """After a write is abandoned, chromadb's own writes to the collection cancel it too."""

    def __init__(self, session: httpx.Client, url: str, timeout_seconds: float) -> None:
        super().__init__(SessionConnection(session), url, {}, timeout_seconds)
        self.session = session

    def abandon_write(self, key: str, issue_time: str) -> None:
        super().abandon_write(key, issue_time)
        hook = CancellationHook(self.session, self.path, self.timeout_seconds)
        if hook not in self.session.event_hooks["request"]:
            self.session.event_hooks["request"].append(hook)


@dataclass(frozen=True)
class CancellationHook:
    """A request hook of session that cancels the collection's abandoned writes before chromadb's own writes to it."""

    session: httpx.Client
    url: str
    timeout_seconds: float

    def __call__(self, request: httpx.Request) -> None:
        transport = SessionTransport(self.session, self.url, self.timeout_seconds)
        route = request.url.path.partition(f"/{transport.collection_id}/")[2]
        # A request with a key is from send_write, which has cancelled them.
        if route in CHROMADB_WRITE_ROUTES and "Idempotency-Key" not in request.headers:
            run_blocking(transport.cancel_abandoned_writes())
