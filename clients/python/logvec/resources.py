"""The JSON objects that describe tenants, keys, databases and collections. docs/openapi.yaml has their meaning."""

from typing import Any, NotRequired, TypedDict


class TenantInfo(TypedDict):
    name: str
    resource_name: str | None
    suspended: NotRequired[bool]


class KeyInfo(TypedDict):
    id: str
    # The secret, which only create_key and rotate_key return.
    key: NotRequired[str]
    read_only: bool
    name: NotRequired[str]
    scope: NotRequired[str]
    database: NotRequired[str]
    collection_id: NotRequired[str]
    expires_at: NotRequired[str]
    created_at: NotRequired[str]


class Quota(TypedDict, total=False):
    """Zero means unlimited."""

    requests_per_second: int
    max_collections: int
    max_stored_bytes: int


class Usage(TypedDict):
    collection_count: int
    stored_bytes: int
    records_written: int


class DatabaseInfo(TypedDict):
    id: str
    name: str
    tenant: str


class CollectionInfo(TypedDict):
    id: str
    name: str
    tenant: str
    database: str
    metadata: dict[str, Any] | None
    configuration_json: dict[str, Any]
    schema: dict[str, Any]
    dimension: int | None


class BinEntry(TypedDict):
    id: str
    name: str
    # Both are Unix seconds.
    deleted_at: int
    expires_at: int


class IndexingStatus(TypedDict):
    num_indexed_ops: int
    num_unindexed_ops: int
    total_ops: int
    op_indexing_progress: float


class Group(TypedDict):
    value: str | float | bool | None
    count: int
