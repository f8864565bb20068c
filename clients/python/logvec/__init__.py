"""Clients of logvec. docs/guide/clients.md describes them.

Client and AsyncClient need no other client library. Collection wraps a collection of chromadb.HttpClient.
"""

import importlib.util
from typing import TYPE_CHECKING

from logvec.client import AsyncClient, Client
from logvec.collection_client import (
    AsyncCollectionClient,
    AsyncTransaction,
    BlockingTransaction,
    CollectionClient,
)
from logvec.errors import (
    ConflictError,
    CursorExpiredError,
    NotFoundError,
    RequestError,
    UnknownOutcomeError,
)
from logvec.ranks import Bm25, Key, Knn, Rank
from logvec.records import ChangePage, Neighbor, Page, Record, ScoredRecord

# These need chromadb, so they are imported at their first use.
CHROMADB_MODULES = {
    "Collection": "logvec.collection",
    "Transaction": "logvec.collection",
    "Match": "logvec.query",
    "query_collections": "logvec.query",
}

if TYPE_CHECKING:
    from logvec.collection import Collection, Transaction
    from logvec.query import Match, query_collections
else:

    def __getattr__(name):
        if name not in CHROMADB_MODULES:
            raise AttributeError(f"module 'logvec' has no attribute {name!r}")
        if importlib.util.find_spec("chromadb") is None:
            raise AttributeError(
                f"logvec.{name} wraps chromadb, which is not installed; install the extra logvec[chromadb], or use logvec.Client"
            )
        return getattr(importlib.import_module(CHROMADB_MODULES[name]), name)


__all__ = [
    "AsyncClient",
    "AsyncCollectionClient",
    "AsyncTransaction",
    "BlockingTransaction",
    "Bm25",
    "ChangePage",
    "Client",
    "Collection",
    "CollectionClient",
    "ConflictError",
    "CursorExpiredError",
    "Key",
    "Knn",
    "Match",
    "Neighbor",
    "NotFoundError",
    "Page",
    "Rank",
    "Record",
    "RequestError",
    "ScoredRecord",
    "Transaction",
    "UnknownOutcomeError",
    "query_collections",
]

if not TYPE_CHECKING and importlib.util.find_spec("chromadb") is None:
    __all__ = [name for name in __all__ if name not in CHROMADB_MODULES]
