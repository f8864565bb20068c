"""Versions, conditional writes, patches, transactions and the change feed."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NotRequired, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import chromadb
from chromadb.api.fastapi import FastAPI

from logvec.preparation import (
    Operation,
    copy_json,
    describe_sparse_functions,
    mark_sparse_vectors,
    prepare_patch_metadata,
    prepare_write,
    require_sparse_function,
    validate_write_selector,
)
from logvec.transport import (
    ConflictError,
    Json,
    Transport,
    encode_json,
    sleep_before_retry,
)

Result = TypeVar("Result")
# Per ID: a version that was read, 0 for an absent record, or None for no condition.
Versions = Sequence[int | None] | None


class Selector(TypedDict, total=False):
    ids: Sequence[str]
    where: Mapping[str, Any]
    where_document: Mapping[str, Any]


class Columns(TypedDict):
    ids: Sequence[str]
    embeddings: NotRequired[Sequence[Any] | None]
    documents: NotRequired[Sequence[str | None] | None]
    metadatas: NotRequired[Sequence[Mapping[str, Any] | None] | None]
    uris: NotRequired[Sequence[str | None] | None]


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
    # The records whose logvec:expires_at is ordinary metadata, and expires nothing.
    literal_expiry_ids: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Page:
    records: list[Record]
    # It is None on the last page.
    next_cursor: str | None


RECORD_COLUMNS = ["versions", "documents", "metadatas"]
EXPIRY_KEY, TTL_KEY = "logvec:expires_at", "logvec:ttl_seconds"
RESERVED_PREFIX, LITERAL_PREFIX = "logvec:", "logvec:literal:"
LITERAL_EXPIRY_KEY = LITERAL_PREFIX + "expires_at"
EXPIRY_KEYS = (EXPIRY_KEY, LITERAL_EXPIRY_KEY)
# With an expiry key, these stay within the limits of one written record. A byte of JSON takes at most 5 in binary form.
MAX_PART_KEY_COUNT, MAX_PART_JSON_BYTES = 4095, 3 << 20


def escape_metadata(metadata: Json, has_literal_expiry: bool) -> Json:
    """Return what a write must send to store metadata with the effect that it has in its source."""
    # Without either key, the target would apply its TTL.
    escaped: Json = {} if EXPIRY_KEY in metadata else {LITERAL_EXPIRY_KEY: None}
    for key, value in metadata.items():
        if key.startswith(RESERVED_PREFIX) and (
            key != EXPIRY_KEY or has_literal_expiry
        ):
            escaped[LITERAL_PREFIX + key.removeprefix(RESERVED_PREFIX)] = value
        else:
            escaped[key] = value
    return escaped


def split_metadata(metadata: Json) -> list[Json]:
    """Return parts that an upsert merges into metadata. Each has the expiry key, or the target would apply its TTL."""
    if (
        len(metadata) <= MAX_PART_KEY_COUNT
        and len(encode_json(metadata)) <= MAX_PART_JSON_BYTES
    ):
        return [metadata]
    expiry = {key: metadata[key] for key in EXPIRY_KEYS if key in metadata}
    parts, part_bytes = [dict(expiry)], 0
    for key, value in metadata.items():
        field_bytes = len(encode_json({key: value}))
        part_bytes += field_bytes
        if len(parts[-1]) >= MAX_PART_KEY_COUNT or part_bytes > MAX_PART_JSON_BYTES:
            parts.append(dict(expiry))
            part_bytes = field_bytes
        parts[-1][key] = value
    return parts


def split_large_records(body: Json) -> Json:
    """Repeat each record whose metadata has grown above the limits of one write, with a part of it each time."""
    rows = [
        (record_index, part_index, part)
        for record_index, metadata in enumerate(body["metadatas"])
        for part_index, part in enumerate(split_metadata(metadata))
    ]
    split_body = {"metadatas": [part for _, _, part in rows]}
    for name in ("ids", "embeddings"):
        split_body[name] = [body[name][record_index] for record_index, _, _ in rows]
    optional_columns = {
        name: [
            None if part_index else body[name][record_index]
            for record_index, part_index, _ in rows
        ]
        for name in ("documents", "uris")
    }
    return split_body | optional_columns


def parse_records(result: Json) -> list[Record]:
    absent = [None] * len(result["ids"])
    columns = (
        result.get(name) or absent for name in [*RECORD_COLUMNS, "uris", "embeddings"]
    )
    return [
        Record(
            record_id,
            version,
            document,
            mark_sparse_vectors(document, metadata or {}),
            uri,
            embedding,
        )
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
        cursor: str | None = None,
        **selector: Unpack[Selector],
    ) -> Page:
        """Return the records after cursor, which is the next_cursor of a call with the same order_by and selector."""
        body = {"order_by": order_by, "limit": limit, "cursor": cursor or ""}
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
            frozenset(page.get("literal_expiry_ids", ())),
        )

    def copy_changes(
        self,
        target: "Collection",
        embed_records: Callable[[list[Record]], Sequence[Any]],
        cursor: str | None = None,
        limit: int | None = None,
    ) -> ChangePage:
        """Apply the page after cursor to target, with the embeddings that embed_records returns, and return that page.

        Every other field stays, also the absence of an expiry time. After an error, repeat the call with the same cursor.
        Without a cursor, target must be empty, also for such a repetition.
        """
        if target._collection.id == self._collection.id:
            raise ValueError("expected another collection as the target")
        # A late write of an earlier call must not follow the check, or a page without records.
        target._transport.cancel_abandoned_writes()
        if cursor is None:
            self._check_copy_target(target)
        page = self.get_changes(cursor, limit)
        ids = [record.id for record in page.records]
        # The target computes a sparse vector again if it has another function for it.
        source_functions = describe_sparse_functions(self._collection)
        stale_keys = {
            key
            for key, function in describe_sparse_functions(target._collection).items()
            if function != source_functions.get(key, function)
        }
        for key in stale_keys:
            require_sparse_function(target._collection, key)
        columns: Columns = {
            "ids": ids,
            "embeddings": embed_records(page.records) if ids else [],
            "documents": [record.document for record in page.records],
            "uris": [record.uri for record in page.records],
            "metadatas": [
                escape_metadata(
                    {k: v for k, v in record.metadata.items() if k not in stale_keys},
                    record.id in page.literal_expiry_ids,
                )
                for record in page.records
            ],
        }
        if columns["embeddings"] is None:
            raise TypeError("expected embeddings from embed_records, got None")
        body = prepare_write(target._collection, "add", columns)
        # An upsert merges metadata, so it would keep the keys that the source has removed.
        if cursor is not None and (ids or page.deleted_ids):
            target.delete_records(ids=ids + page.deleted_ids)
        if ids:
            split_body = split_large_records(body)
            route = "add" if len(split_body["ids"]) == len(ids) else "upsert"
            target._transport.send_write(route, split_body)
        return page

    def _check_copy_target(self, target: "Collection") -> None:
        source_entry, target_entry = self._read_entry(), target._read_entry()
        ttl_seconds = (source_entry["metadata"] or {}).get(TTL_KEY)
        if ttl_seconds is not None and TTL_KEY not in (target_entry["metadata"] or {}):
            raise ValueError(
                f"the source has {TTL_KEY}={ttl_seconds}, and the target {target_entry['name']!r} has none, "
                "so its new records would never expire; create it with the source's metadata"
            )
        if record_count := target.count_records():
            raise ValueError(
                f"the target {target_entry['name']!r} has record_count={record_count}, "
                "but a copy without a cursor needs an empty collection"
            )

    def _read_entry(self) -> Any:
        """Return the collection's current name and settings."""
        transport = self._transport
        return Transport(
            transport.session, self._database_url, transport.timeout_seconds
        ).send_read(f"collections/by-id/{self._collection.id}", None)

    def swap_names(self, other: "Collection") -> None:
        """Exchange the current names of the two collections. Each object keeps its records.

        A repetition would undo the swap, so there is one attempt. After UnknownOutcomeError, look a name up.
        """
        if other._database_url != self._database_url:
            raise ValueError(
                f"expected a collection of {self._database_url}, got one of {other._database_url}"
            )
        entries = [self._read_entry(), other._read_entry()]
        url = f"{self._database_url}/swap_collections"
        names = [entry["name"] for entry in entries]
        ids = [entry["id"] for entry in entries]
        self._transport.send_once(url, {"names": names, "ids": ids})

    def add_records(self, **columns: Unpack[Columns]) -> None:
        self._transport.send_write(
            "add", prepare_write(self._collection, "add", columns)
        )

    def upsert_records(
        self, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        body = prepare_write(self._collection, "upsert", columns)
        self._transport.send_write("upsert", body | {"if_versions": if_versions})

    def update_records(
        self, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        body = prepare_write(self._collection, "update", columns)
        self._transport.send_write("update", body | {"if_versions": if_versions})

    def delete_records(
        self, if_versions: Versions = None, **selector: Unpack[Selector]
    ) -> int:
        validate_write_selector(selector)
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
        validate_write_selector(selector)
        metadata = prepare_patch_metadata(self._collection, metadata)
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
        self._read_ids.update(copy_json(selector.get("ids")) or (), result["ids"])
        return parse_records(result)

    def add_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("add", columns)

    def upsert_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("upsert", columns)

    def update_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("update", columns)

    def delete_records(self, ids: Sequence[str]) -> None:
        payload = {"ids": copy_json(ids)}
        self._operations.append({"operation": "delete", "payload": payload})

    def _buffer_write(self, operation: Operation, columns: Columns) -> None:
        payload = prepare_write(self._collection._collection, operation, columns)
        self._operations.append({"operation": operation, "payload": payload})

    def _commit_writes(self) -> None:
        if self._operations:
            body = {
                "read_token": self._read_token,
                "read_ids": sorted(self._read_ids),
                "operations": self._operations,
            }
            self._collection._transport.send_write("conditional/commit", body)
