"""Versions, conditional writes, patches, transactions and the change feed."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NotRequired, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import chromadb
from chromadb.api.fastapi import FastAPI

from logvec.transport import ConflictError, Json, Transport, sleep_before_retry

Result = TypeVar("Result")
# Per ID: a version that was read, 0 for an absent record, or None for no condition.
Versions = Sequence[int | None] | None


class Selector(TypedDict, total=False):
    ids: Sequence[str]
    where: Mapping[str, Any]
    where_document: Mapping[str, Any]


class Columns(TypedDict):
    ids: Sequence[str]
    embeddings: NotRequired[Sequence[Any]]
    documents: NotRequired[Sequence[str]]
    metadatas: NotRequired[Sequence[Mapping[str, Any] | None]]
    uris: NotRequired[Sequence[str]]


@dataclass(frozen=True)
class Record:
    id: str
    version: int
    document: str | None
    metadata: Json
    # Only get_changes sets these.
    uri: str | None = None
    embedding: list[float] | None = None


@dataclass(frozen=True)
class ChangePage:
    records: list[Record]
    deleted_ids: list[str]
    next_cursor: str
    has_more: bool


@dataclass(frozen=True)
class Page:
    records: list[Record]
    # It is None on the last page.
    next_cursor: str | None


RECORD_COLUMNS = ["versions", "documents", "metadatas"]


def parse_records(result: Json) -> list[Record]:
    absent = [None] * len(result["ids"])
    columns = (
        result.get(name) or absent for name in [*RECORD_COLUMNS, "uris", "embeddings"]
    )
    return [
        Record(record_id, version, document, metadata or {}, uri, embedding)
        for record_id, version, document, metadata, uri, embedding in zip(
            result["ids"], *columns, strict=True
        )
    ]


class Collection:
    """A chromadb collection with logvec's extensions. It uses the connection and embedding function of that.

    A request is repeated after a transient failure, for up to timeout_seconds. A write is applied at most once.
    """

    def __init__(
        self, collection: chromadb.Collection, timeout_seconds: float = 60
    ) -> None:
        server = collection._client
        if not isinstance(server, FastAPI):
            raise TypeError(
                f"expected a collection of chromadb.HttpClient, got one of {type(server).__name__}"
            )
        tenant, database = (
            quote(collection.tenant, safe=""),
            quote(collection.database, safe=""),
        )
        self._database_url = f"{server._api_url}/tenants/{tenant}/databases/{database}"
        url = f"{self._database_url}/collections/{collection.id}"
        self._collection = collection
        self._transport = Transport(server._session, url, timeout_seconds)

    def get_records(
        self, limit: int | None = None, **selector: Unpack[Selector]
    ) -> list[Record]:
        return parse_records(
            self._transport.send_read(
                "get", {**selector, "limit": limit, "include": RECORD_COLUMNS}
            )
        )

    def get_page(
        self,
        order_by: Sequence[Mapping[str, str]],
        limit: int,
        cursor: str = "",
        **selector: Unpack[Selector],
    ) -> Page:
        """Return the records after cursor, which is the next_cursor of a call with the same order_by and selector."""
        body = {"order_by": order_by, "limit": limit, "cursor": cursor}
        page = self._transport.send_read(
            "get", {**selector, **body, "include": RECORD_COLUMNS}
        )
        return Page(parse_records(page), page["next_cursor"])

    def count_records(self, **selector: Unpack[Selector]) -> int:
        return int(self._transport.send_read("count", {**selector})["count"])

    def get_changes(
        self,
        cursor: str | None = None,
        limit: int | None = None,
        include_embeddings: bool = False,
    ) -> ChangePage:
        """Return the page after cursor, or raise CursorExpiredError. Without a cursor, the feed starts with all records."""
        include = [
            *RECORD_COLUMNS,
            "uris",
            *(["embeddings"] if include_embeddings else []),
        ]
        page = self._transport.send_read(
            "changes", {"cursor": cursor, "limit": limit, "include": include}
        )
        return ChangePage(
            parse_records(page),
            page["deleted_ids"],
            page["next_cursor"],
            page["has_more"],
        )

    def swap_names(self, other: "Collection") -> None:
        """Exchange the names that the two collections had at their lookup. Each object keeps its records.

        A repetition would undo the swap, so there is one attempt. After UnknownOutcomeError, look a name up.
        """
        if other._database_url != self._database_url:
            raise ValueError(
                f"expected a collection of {self._database_url}, got one of {other._database_url}"
            )
        names = [self._collection.name, other._collection.name]
        self._transport.send_once(
            f"{self._database_url}/swap_collections", {"names": names}
        )

    def add_records(self, **columns: Unpack[Columns]) -> None:
        self._transport.send_write("add", self._embed_documents(columns))

    def upsert_records(
        self, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        self._transport.send_write(
            "upsert", self._embed_documents(columns) | {"if_versions": if_versions}
        )

    def update_records(
        self, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        self._transport.send_write(
            "update", self._embed_documents(columns) | {"if_versions": if_versions}
        )

    def delete_records(
        self, if_versions: Versions = None, **selector: Unpack[Selector]
    ) -> int:
        return int(
            self._transport.send_write(
                "delete", {**selector, "if_versions": if_versions}
            )["deleted"]
        )

    def patch_records(
        self,
        metadata: Mapping[str, Any] | None = None,
        increment: Mapping[str, float] | None = None,
        **selector: Unpack[Selector],
    ) -> int:
        """Return the number of patched records."""
        body = {**selector, "metadata": metadata, "increment": increment}
        return int(self._transport.send_write("patch", body)["patched"])

    def run_transaction(self, callback: "Callable[[Transaction], Result]") -> Result:
        """Commit the writes of callback. After a conflict, repeat it until the timeout."""
        deadline, attempt_index = time.monotonic() + self._transport.timeout_seconds, 0
        while True:
            transaction = Transaction(self)
            try:
                result = callback(transaction)
                transaction._commit_writes()
                return result
            except ConflictError:
                if time.monotonic() >= deadline:
                    raise
            sleep_before_retry(attempt_index)
            attempt_index += 1

    def _embed_documents(self, columns: Columns) -> Json:
        body: Json = {**columns}
        if "documents" in columns and "embeddings" not in columns:
            body["embeddings"] = self._collection._embed(list(columns["documents"]))
        return body


class Transaction:
    """Reads see one snapshot, without the transaction's own writes, which are buffered."""

    def __init__(self, collection: Collection) -> None:
        self._collection = collection
        self._read_token: int | None = None
        self._read_ids: set[str] = set()
        self._operations: list[Json] = []

    def get_records(
        self, limit: int | None = None, **selector: Unpack[Selector]
    ) -> list[Record]:
        body = {
            **selector,
            "limit": limit,
            "include": RECORD_COLUMNS,
            "read_token": self._read_token,
        }
        result = self._collection._transport.send_read("conditional/get", body)
        self._read_token = result["read_token"]
        self._read_ids.update(selector.get("ids", ()), result["ids"])
        return parse_records(result)

    def add_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("add", columns)

    def upsert_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("upsert", columns)

    def update_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("update", columns)

    def delete_records(self, ids: Sequence[str]) -> None:
        self._buffer_write("delete", {"ids": ids})

    def _buffer_write(self, operation: str, columns: Columns) -> None:
        self._operations.append(
            {
                "operation": operation,
                "payload": self._collection._embed_documents(columns),
            }
        )

    def _commit_writes(self) -> None:
        if self._operations:
            body = {
                "read_token": self._read_token,
                "read_ids": sorted(self._read_ids),
                "operations": self._operations,
            }
            self._collection._transport.send_write("conditional/commit", body)
