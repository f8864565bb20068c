"""The retry rules of every client: requests are repeated so that each write is applied at most once."""

import random
import re
import threading
import time
import uuid
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, Protocol, TypeVar

import orjson

from logvec.encoding import Json, encode_json
from logvec.errors import (
    ConflictError,
    CursorExpiredError,
    NotFoundError,
    RequestError,
    UnknownOutcomeError,
)

Result = TypeVar("Result")

RETRIED_STATUSES = {429, 502, 503, 504}
# Every other status from 500 leaves the outcome of a write open.
REFUSING_SERVER_STATUSES = {501, 503}
ERRORS_BY_STATUS = {404: NotFoundError, 410: CursorExpiredError}
# This exceeds the server's request timeout.
ATTEMPT_TIMEOUT_SECONDS = 30.0
MAX_BACKOFF_SECONDS = 1.0
# Any delay lets the event loop run the tasks that are ready.
CANCELLATION_DELIVERY_SECONDS = 0.001
# A write renews an older issue time, which could expire during its retries. Each renewal counts as an idempotency key.
MAX_ISSUE_TIME_AGE_SECONDS = 60.0


class Request(NamedTuple):
    method: str
    path: str
    content: bytes | None
    headers: dict[str, str]


class Response(NamedTuple):
    status: int
    content: bytes
    # The header Retry-After, or "".
    retry_after: str

    @property
    def is_success(self) -> bool:
        return 200 <= self.status < 300

    @property
    def text(self) -> str:
        return self.content.decode(errors="replace")


class AttemptError(Exception):
    """An attempt got no complete response. is_unsent means that no byte of its request was sent."""

    def __init__(self, cause: BaseException, is_unsent: bool) -> None:
        super().__init__(repr(cause))
        self.is_unsent = is_unsent


class Connection(Protocol):
    """An HTTP library's connection pool. It repeats no request, and follows no redirect."""

    async def send_request(self, request: Request) -> Response:
        """Raise AttemptError if there is no complete response."""

    async def sleep(self, seconds: float) -> None: ...

    def watch_cancellation(self) -> Callable[[], bool]:
        """Return a function that tells whether the calling task was cancelled since, even before it has noticed."""


class OpenWrite(NamedTuple):
    key: str
    issue_time: str
    # None means that the write has failed. Otherwise it is in progress.
    is_cancelled: Callable[[], bool] | None


class OpenWrites:
    """This process's writes that may still arrive, by collection ID and idempotency key."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.writes: dict[str, dict[str, OpenWrite]] = {}

    def add_write(self, collection_id: str, write: OpenWrite) -> None:
        with self.lock:
            self.writes.setdefault(collection_id, {})[write.key] = write

    def list_abandoned_writes(self, collection_id: str) -> list[OpenWrite]:
        writes = self.writes.get(collection_id, {}).copy().values()
        return [each for each in writes if not each.is_cancelled or each.is_cancelled()]

    def remove_write(self, collection_id: str, key: str) -> None:
        with self.lock:
            writes = self.writes.get(collection_id, {})
            writes.pop(key, None)
            if not writes:
                self.writes.pop(collection_id, None)


open_writes = OpenWrites()


def choose_backoff_seconds(attempt_index: int) -> float:
    limit = min(0.01 * 2 ** min(attempt_index, 10), MAX_BACKOFF_SECONDS)
    return random.uniform(0, limit)


def get_error_name(response: Response) -> str:
    """Return "" if a proxy has answered. Its JSON can have the same field, with a text such as "Bad Gateway"."""
    try:
        name = str(orjson.loads(response.content)["error"])
    except (ValueError, KeyError, TypeError):
        return ""
    return name if re.fullmatch(r"\w+Error|Backoff", name) else ""


def has_unknown_outcome(response: Response) -> bool:
    """Return whether response is an error, but not the server's statement that it has applied nothing."""
    is_refusal = (
        response.status in range(400, 500)
        or response.status in REFUSING_SERVER_STATUSES
    )
    return not response.is_success and not (is_refusal and get_error_name(response))


def parse_response(response: Response) -> Any:
    if response.is_success:
        try:
            return orjson.loads(response.content)
        except ValueError as error:
            raise UnknownOutcomeError(
                f"status={response.status} has no JSON body: {response.text:.200}"
            ) from error
    name = get_error_name(response)
    if name in ("ConditionalWriteConflictError", "StaleReadError"):
        raise ConflictError(response.status, response.text)
    # A proxy's 404 says nothing about a collection.
    error_type = ERRORS_BY_STATUS.get(response.status) if name else None
    raise (error_type or RequestError)(response.status, response.text)


def create_key_headers(key: str, issue_time: str) -> dict[str, str]:
    return {"Idempotency-Key": key, "x-logvec-issue-time": issue_time}


class Transport:
    """Requests to the routes below path, with headers. It is safe for concurrent use.

    For send_write, path is that of a collection, and ends with its ID.
    """

    def __init__(
        self,
        connection: Connection,
        path: str,
        headers: dict[str, str],
        timeout_seconds: float,
    ) -> None:
        self.connection, self.path, self.headers = connection, path, headers
        self.timeout_seconds = timeout_seconds
        self.collection_id = path.rpartition("/")[2]
        self.issue_time, self.issue_receive_time = "", time.monotonic()

    def create_request(
        self, method: str, route: str, body: Json | None, headers: dict[str, str]
    ) -> Request:
        return Request(
            method,
            f"{self.path}/{route}" if route else self.path,
            None if body is None else encode_json(body),
            self.headers | headers,
        )

    async def send_read(self, route: str, body: Json | None = None) -> Any:
        """Send a GET if body is None."""
        method = "GET" if body is None else "POST"
        request = self.create_request(method, route, body, {})
        return parse_response((await self.repeat_request(request))[0])

    async def send_unkeyed_write(
        self,
        method: str,
        route: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
    ) -> Any:
        """Send a write that takes no idempotency key. It is repeated only while no attempt can have been applied."""
        request = self.create_request(method, route, body, headers or {})
        response, _ = await self.repeat_request(request, is_idempotent=False)
        return parse_response(response)

    async def send_repeatable_write(self, route: str, body: Json) -> Any:
        """Send a write that takes no idempotency key, but whose repetition changes nothing."""
        request = self.create_request("POST", route, body, {})
        response, is_ambiguous = await self.repeat_request(request)
        if is_ambiguous and not response.is_success:
            raise create_unknown_outcome_error(request, response)
        return parse_response(response)

    async def send_write(self, route: str, body: Json) -> Any:
        """Send a write with an idempotency key and an issue time. No failed write of this process can follow it."""
        request = self.create_request("POST", route, body, {})
        await self.cancel_abandoned_writes()
        while True:
            issue_time, key = await self.fetch_issue_time(), str(uuid.uuid4())
            request.headers.update(create_key_headers(key, issue_time))
            write = OpenWrite(key, issue_time, self.connection.watch_cancellation())
            try:
                open_writes.add_write(self.collection_id, write)
                response = await self.repeat_write(request)
            except BaseException:
                self.abandon_write(key, issue_time)
                raise
            open_writes.remove_write(self.collection_id, key)
            if response.status != 412 or get_error_name(response) == "StaleReadError":
                return parse_response(response)
            self.issue_time = ""

    def abandon_write(self, key: str, issue_time: str) -> None:
        open_writes.add_write(self.collection_id, OpenWrite(key, issue_time, None))

    async def fetch_issue_time(self) -> str:
        """Return the cached issue time while it is recent."""
        issue_time = self.issue_time
        age_seconds = time.monotonic() - self.issue_receive_time
        if not issue_time or age_seconds > MAX_ISSUE_TIME_AGE_SECONDS:
            issue_time = (await self.send_read("issue_time", {}))["issue_time"]
            self.issue_time, self.issue_receive_time = issue_time, time.monotonic()
        return issue_time

    async def send_cancellation(self, headers: dict[str, str]) -> Response:
        request = self.create_request("POST", "cancel", {}, headers)
        return (await self.repeat_request(request))[0]

    async def cancel_abandoned_writes(self) -> None:
        writes = open_writes.list_abandoned_writes(self.collection_id)
        if any(write.is_cancelled for write in writes):
            # The timeout of an attempt also cancels its task, which then withdraws that and repeats the request.
            await self.connection.sleep(CANCELLATION_DELIVERY_SECONDS)
            writes = open_writes.list_abandoned_writes(self.collection_id)
        for key, issue_time, _ in writes:
            response = await self.send_cancellation(create_key_headers(key, issue_time))
            # After 412, the issue time of every attempt is invalid.
            if response.status != 412:
                parse_response(response)
            open_writes.remove_write(self.collection_id, key)

    async def repeat_write(self, request: Request) -> Response:
        """Return a response that describes every attempt, or raise UnknownOutcomeError."""
        response, is_ambiguous = await self.repeat_request(request)
        if is_ambiguous and not response.is_success:
            # An error describes only its own attempt, and an earlier one may still arrive.
            # With the issue time, the cancellation gets 412 if the server may have forgotten the key.
            cancellation = await self.send_cancellation(request.headers)
            if (
                response.status == 412
                or not cancellation.is_success
                or parse_response(cancellation)["applied"]
            ):
                raise create_unknown_outcome_error(request, response)
        return response

    async def repeat_request(
        self, request: Request, is_idempotent: bool = True
    ) -> tuple[Response, bool]:
        """Return the last response, and whether any attempt had an unknown outcome."""
        deadline = time.monotonic() + self.timeout_seconds
        is_ambiguous, attempt_index = False, 0
        while True:
            response, failure, retry_after_seconds = None, None, 0
            try:
                response = await self.connection.send_request(request)
                is_ambiguous = is_ambiguous or has_unknown_outcome(response)
            except AttemptError as error:
                failure, is_ambiguous = error, is_ambiguous or not error.is_unsent
            if is_ambiguous and not is_idempotent:
                raise create_unknown_outcome_error(
                    request, response, failure
                ) from failure
            if response is not None:
                if response.status not in RETRIED_STATUSES:
                    return response, is_ambiguous
                if response.retry_after.isdecimal():
                    retry_after_seconds = int(response.retry_after)
            has_time = time.monotonic() + retry_after_seconds < deadline
            if has_time:
                backoff_seconds = choose_backoff_seconds(attempt_index)
                await self.connection.sleep(retry_after_seconds + backoff_seconds)
            if not has_time or time.monotonic() >= deadline:
                if response is not None and not is_ambiguous:
                    return response, False
                raise UnknownOutcomeError(
                    f"{request.method} {request.path} has no definite outcome after "
                    f"timeout_seconds={self.timeout_seconds}: {describe_attempt(response, failure)}"
                ) from failure
            attempt_index += 1

    async def repeat_after_conflicts(
        self, run_attempt: Callable[[], Awaitable[Result]]
    ) -> Result:
        deadline, attempt_index = time.monotonic() + self.timeout_seconds, 0
        while True:
            try:
                return await run_attempt()
            except ConflictError:
                if time.monotonic() >= deadline:
                    raise
            await self.connection.sleep(choose_backoff_seconds(attempt_index))
            attempt_index += 1


def create_unknown_outcome_error(
    request: Request, response: Response | None, failure: AttemptError | None = None
) -> UnknownOutcomeError:
    return UnknownOutcomeError(
        f"{request.method} {request.path} may have been applied: {describe_attempt(response, failure)}"
    )


def describe_attempt(response: Response | None, failure: AttemptError | None) -> str:
    if response is None:
        return f"the last attempt failed with {failure}"
    return f"the last attempt got status={response.status}: {response.text:.500}"
