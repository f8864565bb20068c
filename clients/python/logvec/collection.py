"""The routes of logvec for a collection of chromadb, with its validation and embedding functions."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar, Unpack, cast
from urllib.parse import quote

import chromadb
from chromadb.api.fastapi import FastAPI

from logvec.blocking import run_blocking
from logvec.chromadb_session import SessionTransport
from logvec.collection_client import (
    BlockingTransaction,
    CollectionClient,
    run_blocking_transaction,
)
from logvec.encoding import STRICT_ENCODER, Json
from logvec.preparation import (
    describe_sparse_functions,
    mark_sparse_vectors,
    prepare_patch_metadata,
    prepare_write,
    require_sparse_function,
    validate_write_selector,
)
from logvec.records import ChangePage, Columns, Page, Record, Selector, Versions
from logvec.resources import CollectionInfo

Result = TypeVar("Result")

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
        and len(STRICT_ENCODER.encode(metadata)) <= MAX_PART_JSON_BYTES
    ):
        return [metadata]
    expiry = {key: metadata[key] for key in EXPIRY_KEYS if key in metadata}
    parts, part_bytes = [dict(expiry)], 0
    for key, value in metadata.items():
        field_bytes = len(STRICT_ENCODER.encode({key: value}))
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


def mark_records(records: list[Record]) -> list[Record]:
    for record in records:
        mark_sparse_vectors(record.document, record.metadata)
    return records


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
        database_url = f"{server._api_url}/tenants/{tenant}/databases/{database}"
        self._collection = collection
        self._routes = CollectionClient(
            cast(CollectionInfo, {"id": str(collection.id), "name": collection.name}),
            lambda suffix: SessionTransport(
                server._session, database_url + suffix, timeout_seconds
            ),
        )
        self._transport = self._routes._transport

    def get_records(
        self, limit: int | None = None, **selector: Unpack[Selector]
    ) -> list[Record]:
        return mark_records(self._routes.get_records(limit, **selector))

    def get_page(
        self,
        order_by: Sequence[Mapping[str, str]],
        limit: int,
        cursor: str | None = None,
        **selector: Unpack[Selector],
    ) -> Page:
        """Return the records after cursor, which is the next_cursor of a call with the same order_by and selector."""
        page = self._routes.get_page(order_by, limit, cursor, **selector)
        mark_records(page.records)
        return page

    def count_records(self, **selector: Unpack[Selector]) -> int:
        return self._routes.count_records(**selector)

    def get_changes(
        self,
        cursor: str | None = None,
        limit: int | None = None,
        include_embeddings: bool = False,
    ) -> ChangePage:
        """Return the page after cursor, or raise CursorExpiredError. Without a cursor, the feed starts with all records."""
        page = self._routes.get_changes(cursor, limit, include_embeddings)
        mark_records(page.records)
        return page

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
        run_blocking(target._transport.cancel_abandoned_writes())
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
            run_blocking(target._transport.send_write(route, split_body))
        return page

    def _check_copy_target(self, target: "Collection") -> None:
        source_entry, target_entry = self._routes.get_info(), target._routes.get_info()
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

    def swap_names(self, other: "Collection") -> None:
        """Exchange the current names of the two collections. Each object keeps its records.

        After UnknownOutcomeError, look a name up, because a repetition would undo the swap.
        """
        self._routes.swap_names(other._routes)

    def add_records(self, **columns: Unpack[Columns]) -> None:
        self._routes.add_records(**prepare_write(self._collection, "add", columns))

    def upsert_records(
        self, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        body = prepare_write(self._collection, "upsert", columns)
        self._routes.upsert_records(if_versions=if_versions, **body)

    def update_records(
        self, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        body = prepare_write(self._collection, "update", columns)
        self._routes.update_records(if_versions=if_versions, **body)

    def delete_records(
        self, if_versions: Versions = None, **selector: Unpack[Selector]
    ) -> int:
        validate_write_selector(selector)
        return self._routes.delete_records(if_versions=if_versions, **selector)

    def patch_records(
        self,
        metadata: Mapping[str, Any] | None = None,
        increment: Mapping[str, float] | None = None,
        **selector: Unpack[Selector],
    ) -> int:
        """Return the number of patched records."""
        validate_write_selector(selector)
        metadata = prepare_patch_metadata(self._collection, metadata)
        return self._routes.patch_records(metadata, increment, **selector)

    def run_transaction(self, callback: "Callable[[Transaction], Result]") -> Result:
        """Commit the writes of callback. After a conflict, repeat it until the timeout."""
        return run_blocking_transaction(
            self._transport, lambda: Transaction(self), callback
        )


class Transaction(BlockingTransaction):
    """The argument of the callback of Collection.run_transaction."""

    def __init__(self, collection: Collection) -> None:
        super().__init__(collection._transport)
        self._collection = collection._collection

    def _parse_records(self, result: Json) -> list[Record]:
        return mark_records(super()._parse_records(result))

    def _prepare_write(self, operation: Any, columns: Columns) -> Json:
        return prepare_write(self._collection, operation, columns)
