"""Requests to one collection, repeated so that each write is applied at most once."""

import json
import random
import re
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import httpx
from chromadb.base_types import SparseVector

Json = dict[str, Any]

RETRIED_STATUSES = {429, 502, 503, 504}
# Every other status from 500 leaves the outcome of a write open.
REFUSING_SERVER_STATUSES = {501, 503}
# This exceeds the server's request timeout.
ATTEMPT_TIMEOUT_SECONDS = 30.0
MAX_BACKOFF_SECONDS = 1.0
# A write renews an older issue time, which could expire during its retries. Each renewal counts as an idempotency key.
MAX_ISSUE_TIME_AGE_SECONDS = 60.0
# These precede the first byte of a request.
UNSENT_REQUEST_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
CHROMADB_WRITE_ROUTES = {"add", "upsert", "update", "delete", "conditional/commit"}

# The issue times of this process's writes that have failed and may still arrive, by collection ID and idempotency key.
abandoned_writes: dict[tuple[str, str], str] = {}


class RequestError(Exception):
    """The server refused the request, and applied nothing."""

    def __init__(self, response: httpx.Response) -> None:
        super().__init__(f"status={response.status_code}: {response.text}")
        self.status = response.status_code


class ConflictError(RequestError):
    """A record has changed since it was read, or a transaction's token has expired."""


class CursorExpiredError(RequestError):
    """The change feed must be read again without a cursor, into an empty copy."""


class UnknownOutcomeError(Exception):
    """No attempt had a definite outcome within the timeout. A write may have been applied."""


def sleep_before_retry(attempt_index: int, min_seconds: float = 0) -> None:
    limit = min(0.01 * 2 ** min(attempt_index, 10), MAX_BACKOFF_SECONDS)
    time.sleep(min_seconds + random.uniform(0, limit))


def get_error_name(response: httpx.Response) -> str:
    """Return "" if a proxy has answered. Its JSON can have the same field, with a text such as "Bad Gateway"."""
    try:
        name = str(response.json()["error"])
    except (ValueError, KeyError, TypeError):
        return ""
    return name if re.fullmatch(r"\w+Error|Backoff", name) else ""


def has_unknown_outcome(response: httpx.Response) -> bool:
    """Return whether response is an error, but not the server's statement that it has applied nothing."""
    status = response.status_code
    is_refusal = status in range(400, 500) or status in REFUSING_SERVER_STATUSES
    return not response.is_success and not (is_refusal and get_error_name(response))


def parse_response(response: httpx.Response) -> Any:
    if response.is_success:
        try:
            return response.json()
        except ValueError as error:
            raise UnknownOutcomeError(
                f"status={response.status_code} has no JSON body: {response.text:.200}"
            ) from error
    if get_error_name(response) in ("ConditionalWriteConflictError", "StaleReadError"):
        raise ConflictError(response)
    if response.status_code == 410:
        raise CursorExpiredError(response)
    raise RequestError(response)


def convert_value(value: Any) -> Any:
    """Return a NumPy array or scalar, a sparse vector or another container as a value that json encodes."""
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, SparseVector):
        return value.to_dict()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Sequence) and not isinstance(value, bytes | bytearray):
        return list(value)
    raise TypeError(f"a value of type={type(value).__name__} is not JSON serializable")


def encode_json(value: Any) -> str:
    return json.dumps(value, default=convert_value, allow_nan=False)


def create_key_headers(key: str, issue_time: str) -> dict[str, str]:
    return {"Idempotency-Key": key, "x-logvec-issue-time": issue_time}


class Transport:
    """It is safe for concurrent use."""

    def __init__(self, session: httpx.Client, url: str, timeout_seconds: float) -> None:
        self.session, self.url, self.timeout_seconds = session, url, timeout_seconds
        self.collection_id = url.rpartition("/")[2]
        self.issue_time, self.issue_receive_time = "", time.monotonic()

    def send_read(self, route: str, body: Json | None) -> Any:
        """Send a GET if body is None."""
        return parse_response(self.repeat_request(route, body, {})[0])

    def send_once(self, url: str, body: Json) -> Any:
        """Send a write that takes no idempotency key."""
        try:
            response = self.session.post(
                url, json=body, timeout=ATTEMPT_TIMEOUT_SECONDS
            )
        except httpx.TransportError as error:
            raise UnknownOutcomeError(f"url={url} gave no response") from error
        if has_unknown_outcome(response):
            raise UnknownOutcomeError(
                f"url={url} gave status={response.status_code}: {response.text}"
            )
        return parse_response(response)

    def send_write(self, route: str, body: Json) -> Any:
        """Send a write with an idempotency key and an issue time. No failed write of this process can follow it."""
        self.cancel_abandoned_writes()
        while True:
            issue_time, key = self.fetch_issue_time(), str(uuid.uuid4())
            try:
                response = self.repeat_write(
                    route, body, create_key_headers(key, issue_time)
                )
            except BaseException:
                abandoned_writes[self.collection_id, key] = issue_time
                hook = CancellationHook(self.session, self.url, self.timeout_seconds)
                if hook not in self.session.event_hooks["request"]:
                    self.session.event_hooks["request"].append(hook)
                raise
            if (
                response.status_code != 412
                or get_error_name(response) == "StaleReadError"
            ):
                return parse_response(response)
            self.issue_time = ""

    def fetch_issue_time(self) -> str:
        """Return the cached issue time while it is recent."""
        issue_time = self.issue_time
        age_seconds = time.monotonic() - self.issue_receive_time
        if not issue_time or age_seconds > MAX_ISSUE_TIME_AGE_SECONDS:
            issue_time = self.send_read("issue_time", {})["issue_time"]
            self.issue_time, self.issue_receive_time = issue_time, time.monotonic()
        return issue_time

    def cancel_abandoned_writes(self) -> None:
        for (owner_id, key), issue_time in abandoned_writes.copy().items():
            if owner_id != self.collection_id:
                continue
            headers = create_key_headers(key, issue_time)
            response = self.repeat_request("cancel", {}, headers)[0]
            # After 412, the issue time of every attempt is invalid.
            if response.status_code != 412:
                parse_response(response)
            abandoned_writes.pop((owner_id, key), None)

    def repeat_write(
        self, route: str, body: Json, headers: dict[str, str]
    ) -> httpx.Response:
        """Return a response that describes every attempt, or raise UnknownOutcomeError."""
        response, is_ambiguous = self.repeat_request(route, body, headers)
        if is_ambiguous and not response.is_success:
            # An error describes only its own attempt, and an earlier one may still arrive.
            # With the issue time, the cancellation gets 412 if the server may have forgotten the key.
            cancellation = self.repeat_request("cancel", {}, headers)[0]
            if (
                response.status_code == 412
                or not cancellation.is_success
                or parse_response(cancellation)["applied"]
            ):
                raise UnknownOutcomeError(
                    f"{route} may have been applied, and its last attempt got "
                    f"status={response.status_code}: {response.text}"
                )
        return response

    def repeat_request(
        self, route: str, body: Json | None, headers: dict[str, str]
    ) -> tuple[httpx.Response, bool]:
        """Return the last response, and whether any attempt had an unknown outcome."""
        content = None if body is None else encode_json(body)
        deadline, is_ambiguous, attempt_index = (
            time.monotonic() + self.timeout_seconds,
            False,
            0,
        )
        while True:
            response, failure, retry_after_seconds = None, None, 0
            try:
                response = self.session.request(
                    "GET" if body is None else "POST",
                    f"{self.url}/{route}",
                    content=content,
                    headers=headers,
                    timeout=ATTEMPT_TIMEOUT_SECONDS,
                )
                is_ambiguous = is_ambiguous or has_unknown_outcome(response)
                if response.status_code not in RETRIED_STATUSES:
                    return response, is_ambiguous
                if (header := response.headers.get("Retry-After", "")).isdigit():
                    retry_after_seconds = int(header)
            except httpx.TransportError as error:
                is_unsent = isinstance(error, UNSENT_REQUEST_ERRORS)
                failure, is_ambiguous = error, is_ambiguous or not is_unsent
            has_time = time.monotonic() + retry_after_seconds < deadline
            if has_time:
                sleep_before_retry(attempt_index, retry_after_seconds)
            if not has_time or time.monotonic() >= deadline:
                if response is not None and not is_ambiguous:
                    return response, False
                raise UnknownOutcomeError(
                    f"{route} has no definite outcome after timeout_seconds={self.timeout_seconds}"
                ) from failure
            attempt_index += 1


@dataclass(frozen=True)
class CancellationHook:
    """A request hook of session that cancels the collection's abandoned writes before chromadb's own writes to it."""

    session: httpx.Client
    url: str
    timeout_seconds: float

    def __call__(self, request: httpx.Request) -> None:
        transport = Transport(self.session, self.url, self.timeout_seconds)
        route = request.url.path.partition(f"/{transport.collection_id}/")[2]
        # A request with a key is from send_write, which has cancelled them.
        if route in CHROMADB_WRITE_ROUTES and "Idempotency-Key" not in request.headers:
            transport.cancel_abandoned_writes()
