"""logvec's extensions and safe retries for a collection of chromadb.HttpClient."""

from logvec.collection import ChangePage, Collection, Page, Record, Transaction
from logvec.query import Match, query_collections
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
    "Match",
    "Page",
    "Record",
    "RequestError",
    "Transaction",
    "UnknownOutcomeError",
    "query_collections",
]
