"""logvec's extensions and safe retries for a collection of chromadb.HttpClient."""

from logvec.collection import ChangePage, Collection, Record, Transaction
from logvec.transport import (
    ConflictError,
    CursorExpiredError,
    RequestError,
    UnknownOutcomeError,
)

__all__ = [
    "ChangePage",
    "Collection",
    "ConflictError",
    "CursorExpiredError",
    "Record",
    "RequestError",
    "Transaction",
    "UnknownOutcomeError",
]
