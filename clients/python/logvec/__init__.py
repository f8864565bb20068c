"""logvec's extensions and safe retries for a collection of chromadb.HttpClient."""

from logvec.collection import Collection, Record, Transaction
from logvec.transport import ConflictError, RequestError, UnknownOutcomeError

__all__ = [
    "Collection",
    "ConflictError",
    "Record",
    "RequestError",
    "Transaction",
    "UnknownOutcomeError",
]
