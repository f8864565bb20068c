"""mem0's vector store provider "logvec", which the import of this module registers. See docs/guide/mem0.md."""

import builtins
import functools
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

from mem0.utils.factory import VectorStoreFactory
from mem0.vector_stores.base import VectorStoreBase
from mem0.vector_stores.configs import VectorStoreConfig
from pydantic import BaseModel, ConfigDict, Field, model_validator

from logvec.client import Client
from logvec.collection_client import BlockingTransaction
from logvec.encoding import Json, Vector
from logvec.errors import ConflictError
from logvec.mem0_payloads import (
    EXPIRY_KEY,
    TIME_PREFIX,
    convert_filters,
    decode_payload,
    encode_payload,
)
from logvec.records import Columns, Record
from logvec.resources import CollectionInfo

Filters = Mapping[str, Any] | None
NEWEST_FIRST = [
    {"key": TIME_PREFIX + "created_at", "direction": "desc"},
    {"key": "#inserted", "direction": "desc"},
]
BACKFILL_PAGE_SIZE = 100


@dataclass
class StoredMemory:
    id: str
    payload: Json
    # Higher is better. Only a search sets it.
    score: float | None = None


class LogvecConfig(BaseModel):
    """It has either a client, or the url and the other arguments of one."""

    model_config = ConfigDict(
        arbitrary_types_allowed=True, extra="forbid", hide_input_in_errors=True
    )

    collection_name: str = "mem0"
    client: Client | None = None
    url: str | None = None
    api_key: str | None = Field(None, repr=False)
    tenant: str | None = None
    database: str | None = None
    # Other providers need it. logvec takes the dimension from the first record.
    embedding_model_dims: int | None = None

    @model_validator(mode="after")
    def check_connection(self) -> Self:
        has_arguments = {self.url, self.api_key, self.tenant, self.database} != {None}
        if has_arguments if self.client else self.url is None:
            raise ValueError(
                "expected either client, or url with the optional api_key, tenant and database"
            )
        return self

    def __deepcopy__(self, memo: dict[int, Any] | None = None) -> Self:
        """mem0 copies the configuration for its other collections, which can share the client."""
        return self.model_copy()


def get_keyword_text(payload: Json) -> str:
    return str(payload.get("text_lemmatized", payload.get("data", "")))


def create_replacement(record: Record, payload: Json) -> Json:
    """Return the metadata whose merge into record leaves only payload, and the expiry time if that has none."""
    removals = dict.fromkeys(record.metadata.keys() - {EXPIRY_KEY})
    return removals | encode_payload(payload)


def needs_backfill(record: Record) -> bool:
    payload = decode_payload(record.metadata)
    return (record.document, record.metadata) != (
        get_keyword_text(payload),
        encode_payload(payload),
    )


def convert_optional_filters(filters: Filters) -> Json | None:
    return convert_filters(filters) if filters else None


class LogvecStore(VectorStoreBase):  # type: ignore[misc]
    """The names of the methods and of their parameters are those of mem0."""

    def __init__(self, **settings: Any) -> None:
        config = LogvecConfig(**settings)
        scope = config.model_dump(include={"tenant", "database"}, exclude_none=True)
        # mem0's reset would close an attribute with the name client.
        self._client = config.client or Client(str(config.url), config.api_key, **scope)
        self.create_col(config.collection_name)

    def create_col(
        self, name: str, vector_size: int | None = None, distance: Any = "cosine"
    ) -> None:
        self.collection_name = name
        self.collection = self._client.get_or_create_collection(name, space=distance)
        configuration = self.collection.info["configuration_json"]
        self._space = (configuration.get("hnsw") or configuration["spann"])["space"]

    def insert(
        self,
        vectors: Sequence[Vector],
        payloads: Sequence[Json] | None = None,
        ids: Sequence[str] | None = None,
    ) -> None:
        if ids is None:
            raise ValueError("expected ids, got None")
        payloads = payloads or [{}] * len(ids)
        self.collection.add_records(
            ids=ids,
            embeddings=vectors,
            documents=[get_keyword_text(payload) for payload in payloads],
            metadatas=[encode_payload(payload) or None for payload in payloads],
        )

    def update(
        self, vector_id: str, vector: Vector | None = None, payload: Json | None = None
    ) -> None:
        """Replace the vector and the whole payload atomically, unless the memory is absent."""

        def replace_fields(transaction: BlockingTransaction) -> None:
            for record in transaction.get_records(ids=[vector_id]):
                new_payload = (
                    decode_payload(record.metadata) if payload is None else payload
                )
                transaction.update_records(
                    ids=[vector_id],
                    embeddings=[vector],
                    documents=[get_keyword_text(new_payload)],
                    metadatas=[create_replacement(record, new_payload) or None],
                )

        self.collection.run_transaction(replace_fields)

    def delete(self, vector_id: str) -> None:
        self.collection.delete_records(ids=[vector_id])

    def get(self, vector_id: str) -> StoredMemory | None:
        for record in self.collection.get_records(ids=[vector_id]):
            return StoredMemory(record.id, decode_payload(record.metadata))
        return None

    def search(
        self, query: str, vectors: Vector, top_k: int = 5, filters: Filters = None
    ) -> builtins.list[StoredMemory]:
        return self.search_batch([query], [vectors], top_k, filters)[0]

    def search_batch(
        self,
        queries: Sequence[str],
        vectors_list: Sequence[Vector],
        top_k: int = 1,
        filters: Filters = None,
    ) -> builtins.list[builtins.list[StoredMemory]]:
        where = convert_optional_filters(filters)
        return [
            [
                StoredMemory(
                    each.id,
                    decode_payload(each.metadata),
                    self._convert_distance(each.distance),
                )
                for each in neighbors
            ]
            for neighbors in self.collection.query_batch(
                vectors_list, top_k, where=where
            )
        ]

    def _convert_distance(self, distance: float) -> float:
        """Return the similarity that VectorStoreBase.search defines."""
        return 1 / (1 + distance) if self._space == "l2" else max(0.0, 1 - distance)

    def keyword_search(
        self, query: str, top_k: int = 5, filters: Filters = None
    ) -> builtins.list[StoredMemory]:
        where = convert_optional_filters(filters)
        return [
            StoredMemory(each.id, decode_payload(each.metadata), -(each.score or 0))
            for each in self.collection.search_records(
                text=query, limit=top_k, where=where
            )
        ]

    def list(
        self, filters: Filters = None, top_k: int | None = None
    ) -> builtins.list[builtins.list[StoredMemory]]:
        """Return one list, with the newest memory first."""
        where = convert_optional_filters(filters)
        records = self.collection.get_records(top_k, order_by=NEWEST_FIRST, where=where)
        return [
            [StoredMemory(each.id, decode_payload(each.metadata)) for each in records]
        ]

    def list_cols(self) -> builtins.list[str]:
        return [collection.name for collection in self._client.list_collections()]

    def col_info(self) -> CollectionInfo:
        return self.collection.get_info()

    def delete_col(self) -> None:
        self._client.delete_collection(self.collection_name)

    def reset(self) -> None:
        """Replace the collection by an empty one with its space and metadata, which can have a TTL."""
        metadata = self.collection.get_info()["metadata"]
        self.delete_col()
        self.collection = self._client.get_or_create_collection(
            self.collection_name, space=self._space, metadata=metadata
        )

    def backfill_documents(self) -> int:
        """Add the keyword text and the derived keys to the records of the provider chroma, and return their count.

        It undoes no concurrent write, and can be repeated.
        """
        record_count, cursor = 0, None
        while True:
            page = self.collection.get_page(limit=BACKFILL_PAGE_SIZE, cursor=cursor)
            record_count += self._backfill_records(page.records)
            if (cursor := page.next_cursor) is None:
                return record_count

    def _backfill_records(self, records: Sequence[Record]) -> int:
        records = [record for record in records if needs_backfill(record)]
        if not records:
            return 0
        try:
            versions = [record.version for record in records]
            self.collection.update_records(
                if_versions=versions, **create_backfill(records)
            )
        except ConflictError:
            # Among many records, a writer could change another one before each repetition.
            return sum(
                self.collection.run_transaction(
                    functools.partial(backfill_record, record.id)
                )
                for record in records
            )
        return len(records)


def backfill_record(record_id: str, transaction: BlockingTransaction) -> int:
    records = list(filter(needs_backfill, transaction.get_records(ids=[record_id])))
    if records:
        transaction.update_records(**create_backfill(records))
    return len(records)


def create_backfill(records: Sequence[Record]) -> Columns:
    payloads = [decode_payload(record.metadata) for record in records]
    return {
        "ids": [record.id for record in records],
        "documents": [get_keyword_text(payload) for payload in payloads],
        "metadatas": [
            create_replacement(*pair) or None
            for pair in zip(records, payloads, strict=True)
        ],
    }


def register_provider() -> None:
    """mem0 has no interface for this. It finds a provider's configuration class by the name of a module."""
    VectorStoreFactory.provider_to_class["logvec"] = f"{__name__}.LogvecStore"
    providers = VectorStoreConfig.__private_attributes__["_provider_configs"].default
    providers["logvec"] = "LogvecConfig"
    sys.modules["mem0.configs.vector_stores.logvec"] = sys.modules[__name__]


register_provider()
