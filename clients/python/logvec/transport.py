"""Requests to one collection, repeated so that each write is applied at most once."""

import json
import random
import time
import uuid
from typing import Any

import httpx

Json = dict[str, Any]

RETRIED_STATUSES = {429, 502, 503, 504}
AMBIGUOUS_STATUSES = {502, 504}
# This exceeds the server's request timeout.
ATTEMPT_TIMEOUT_SECONDS = 30.0
MAX_BACKOFF_SECONDS = 1.0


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
    try:
        return str(response.json()["error"])
    except (ValueError, KeyError, TypeError):
        return ""  # A proxy has answered.


def parse_response(response: httpx.Response) -> Any:
    if response.is_success:
        return response.json()
    if get_error_name(response) in ("ConditionalWriteConflictError", "StaleReadError"):
        raise ConflictError(response)
    if response.status_code == 410:
        raise CursorExpiredError(response)
    raise RequestError(response)


def convert_array(value: Any) -> Any:
    """Return a NumPy array or scalar as a value that json encodes."""
    if not hasattr(value, "tolist"):
        raise TypeError(
            f"a value of type={type(value).__name__} is not JSON serializable"
        )
    return value.tolist()


class Transport:
    """It is safe for concurrent use."""

    def __init__(self, session: httpx.Client, url: str, timeout_seconds: float) -> None:
        self.session, self.url, self.timeout_seconds = session, url, timeout_seconds
        self.issue_time = ""

    def send_read(self, route: str, body: Json) -> Any:
        return parse_response(self.repeat_request(route, body, {})[0])

    def send_once(self, url: str, body: Json) -> Any:
        """Send a write that takes no idempotency key."""
        try:
            response = self.session.post(
                url, json=body, timeout=ATTEMPT_TIMEOUT_SECONDS
            )
        except httpx.TransportError as error:
            raise UnknownOutcomeError(f"url={url} gave no response") from error
        if response.status_code in AMBIGUOUS_STATUSES:
            raise UnknownOutcomeError(f"url={url} gave status={response.status_code}")
        return parse_response(response)

    def send_write(self, route: str, body: Json) -> Any:
        """Send a write with an idempotency key and an issue time."""
        while True:
            issue_time = (
                self.issue_time or self.send_read("issue_time", {})["issue_time"]
            )
            self.issue_time = issue_time
            headers = {
                "Idempotency-Key": str(uuid.uuid4()),
                "x-logvec-issue-time": issue_time,
            }
            response, is_ambiguous = self.repeat_request(route, body, headers)
            if is_ambiguous and not response.is_success:
                # An error describes only its own attempt, and an earlier one may still arrive.
                cancellation = self.repeat_request("cancel", {}, headers)[0]
                if (
                    response.status_code == 412
                    or not cancellation.is_success
                    or cancellation.json()["applied"]
                ):
                    raise UnknownOutcomeError(f"a repeated {route} got {response.text}")
            if (
                response.status_code != 412
                or get_error_name(response) == "StaleReadError"
            ):
                return parse_response(response)
            self.issue_time = ""

    def repeat_request(
        self, route: str, body: Json, headers: dict[str, str]
    ) -> tuple[httpx.Response, bool]:
        """Return the last response, and whether an earlier attempt had an unknown outcome."""
        content = json.dumps(body, default=convert_array, allow_nan=False)
        deadline, is_ambiguous, attempt_index = (
            time.monotonic() + self.timeout_seconds,
            False,
            0,
        )
        while True:
            response, failure, retry_after_seconds = None, None, 0
            try:
                response = self.session.post(
                    f"{self.url}/{route}",
                    content=content,
                    headers=headers,
                    timeout=ATTEMPT_TIMEOUT_SECONDS,
                )
                if response.status_code not in RETRIED_STATUSES:
                    return response, is_ambiguous
                if (header := response.headers.get("Retry-After", "")).isdigit():
                    retry_after_seconds = int(header)
            except httpx.TransportError as error:
                failure = error
            is_ambiguous = (
                is_ambiguous
                or response is None
                or response.status_code in AMBIGUOUS_STATUSES
            )
            if time.monotonic() + retry_after_seconds >= deadline:
                if response is not None and not is_ambiguous:
                    return response, False
                raise UnknownOutcomeError(
                    f"{route} has no definite outcome after timeout_seconds={self.timeout_seconds}"
                ) from failure
            sleep_before_retry(attempt_index, retry_after_seconds)
            attempt_index += 1
