"""The errors of requests. Each states only what is certain about a write."""


class RequestError(Exception):
    """The server refused the request, and applied nothing."""

    def __init__(self, status: int, text: str) -> None:
        super().__init__(status, text)
        self.status, self.text = status, text

    def __str__(self) -> str:
        return f"status={self.status}: {self.text}"


class NotFoundError(RequestError):
    """The tenant, database, collection, key or recycle bin entry does not exist."""


class ConflictError(RequestError):
    """A record has changed since it was read, or a transaction's token has expired."""


class CursorExpiredError(RequestError):
    """The change feed must be read again without a cursor, into an empty copy."""


class UnknownOutcomeError(Exception):
    """No attempt had a definite outcome within the timeout. A write may have been applied."""
