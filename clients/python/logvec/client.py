"""Client and AsyncClient: the routes of a tenant and of its databases."""

import copy
import functools
import re
import ssl
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, Generic, Literal, Self, TypedDict, TypeVar, Unpack, cast
from urllib.parse import urlencode, urlsplit

from logvec.blocking import Asynchronous, Blocking, Operation, run_blocking
from logvec.collection_client import (
    AsyncCollectionClient,
    CollectionClient,
    CollectionRoutes,
    create_query,
)
from logvec.connections import BlockingConnection, ConnectionSettings
from logvec.encoding import Json, Vector, escape_name, require_time_zone
from logvec.records import Neighbor, Selector, parse_neighbors
from logvec.resources import (
    BinEntry,
    CollectionInfo,
    DatabaseInfo,
    KeyInfo,
    Quota,
    TenantInfo,
    Usage,
)
from logvec.transport import ATTEMPT_TIMEOUT_SECONDS, Transport

Handle = TypeVar("Handle", bound=CollectionRoutes)
# A cached transport keeps its collection's issue time, which saves the first write of a new handle a request.
CACHED_TRANSPORT_COUNT = 4096


class CollectionSettings(TypedDict, total=False):
    space: Literal["l2", "cosine", "ip"] | None
    metadata: Mapping[str, Any] | None
    configuration: Mapping[str, Any] | None
    schema: Mapping[str, Any] | None


def create_collection_body(name: str, settings: CollectionSettings) -> Json:
    body: Json = {**settings, "name": name}
    if (space := body.pop("space", None)) is not None:
        configuration = body.get("configuration") or {}
        if configuration.keys() & {"hnsw", "spann"}:
            raise ValueError(f"{space=} excludes hnsw and spann in configuration")
        body["configuration"] = {**configuration, "hnsw": {"space": space}}
    return body


def add_page_query(route: str, limit: int | None, offset: int | None) -> str:
    fields = {"limit": limit, "offset": offset}
    query = urlencode({k: v for k, v in fields.items() if v is not None})
    return f"{route}?{query}" if query else route


def validate_key(key: str | None) -> str | None:
    # The errors of HTTP libraries would quote the secret.
    if key and not re.fullmatch(r"[ -~]+", key):
        raise ValueError(
            "expected a key of printable ASCII characters, without a line break"
        )
    return key


class TenantRoutes(Generic[Handle]):
    _collection_type: type[Handle]

    def __init__(
        self,
        url: str,
        key: str | None = None,
        *,
        tenant: str = "default_tenant",
        database: str = "default_database",
        timeout_seconds: float = 60,
        attempt_timeout_seconds: float = ATTEMPT_TIMEOUT_SECONDS,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """Create a client without sending a request. It is safe for concurrent use.

        url is that of a query node or a load balancer, without /api/v2. After a transient failure, a request
        is repeated for up to timeout_seconds. Each attempt waits for up to attempt_timeout_seconds.
        """
        parts = urlsplit(url)
        if "@" in parts.netloc or parts.query or parts.fragment:
            raise ValueError("expected a url without credentials, query or fragment")
        if (
            parts.scheme not in ("http", "https")
            or not parts.hostname
            or parts.port == 0
        ):
            raise ValueError(
                f"expected a url such as http://127.0.0.1:8000, got {url!r}"
            )
        origin = f"{parts.scheme}://{parts.netloc}"
        connection = self._connection = self._open_connection(
            ConnectionSettings(origin, attempt_timeout_seconds, ssl_context)
        )
        api_path = parts.path.rstrip("/").removesuffix("/api/v2") + "/api/v2"

        @functools.lru_cache(CACHED_TRANSPORT_COUNT)
        def open_transport(path: str, key: str | None) -> Transport:
            headers = {"Content-Type": "application/json"}
            if key:
                headers["x-chroma-token"] = key
            return Transport(connection, api_path + path, headers, timeout_seconds)

        self._open_transport, self._owns_connection = open_transport, True
        self._set_scope(tenant, database, key)

    def _open_connection(self, settings: ConnectionSettings) -> Any:
        raise NotImplementedError

    def _set_scope(self, tenant: str, database: str, key: str | None) -> None:
        self._tenant_name, self._database_name = tenant, database
        self._key = validate_key(key)
        self._root = self._open_transport("", key)
        tenant_path = f"/tenants/{escape_name(tenant)}"
        self._tenant = self._open_transport(tenant_path, key)
        self._database_path = f"{tenant_path}/databases/{escape_name(database)}"
        self._database = self._open_transport(self._database_path, key)

    def _open_collection(self, info: CollectionInfo) -> Handle:
        def open_transport(suffix: str) -> Transport:
            return self._open_transport(self._database_path + suffix, self._key)

        return self._collection_type(info, open_transport)

    @property
    def tenant(self) -> str:
        return self._tenant_name

    @property
    def database(self) -> str:
        return self._database_name

    def for_tenant(
        self, tenant: str, key: str | None, database: str | None = None
    ) -> Self:
        """Return a client that sends only key, and shares this one's connections. The default database is this one's name."""
        client = copy.copy(self)
        client._owns_connection = False
        client._set_scope(tenant, self.database if database is None else database, key)
        return client

    def for_database(self, database: str) -> Self:
        return self.for_tenant(self.tenant, self._key, database)

    @Operation
    async def create_collection(
        self, name: str, **settings: Unpack[CollectionSettings]
    ) -> Handle:
        body = create_collection_body(name, settings)
        return self._open_collection(
            await self._database.send_unkeyed_write("POST", "collections", body)
        )

    @Operation
    async def get_or_create_collection(
        self, name: str, **settings: Unpack[CollectionSettings]
    ) -> Handle:
        """Return the collection. If it exists, settings have no effect."""
        body = create_collection_body(name, settings) | {"get_or_create": True}
        return self._open_collection(
            await self._database.send_repeatable_write("collections", body)
        )

    @Operation
    async def get_collection(self, name: str) -> Handle:
        route = f"collections/{escape_name(name)}"
        return self._open_collection(await self._database.send_read(route))

    @Operation
    async def get_collection_by_id(self, collection_id: str) -> Handle:
        route = f"collections/by-id/{escape_name(collection_id)}"
        return self._open_collection(await self._database.send_read(route))

    @Operation
    async def list_collections(
        self, limit: int | None = None, offset: int | None = None
    ) -> list[Handle]:
        route = add_page_query("collections", limit, offset)
        return list(map(self._open_collection, await self._database.send_read(route)))

    @Operation
    async def count_collections(self) -> int:
        return int(await self._database.send_read("collections_count"))

    @Operation
    async def delete_collection(self, name: str, *, permanent: bool = False) -> None:
        """Move the collection to the recycle bin, unless permanent is set."""
        await send_delete(self._database, "collections", name, permanent)

    @Operation
    async def query_collections(
        self,
        collections: Sequence[CollectionRoutes],
        vector: Vector,
        limit: int = 10,
        *,
        include_embeddings: bool = False,
        **selector: Unpack[Selector],
    ) -> list[Neighbor]:
        """Return the nearest records of collections, which have this client's database, one space and one dimension."""
        body = create_query([vector], limit, include_embeddings, selector)
        body["collections"] = [collection.id for collection in collections]
        return parse_neighbors(await self._database.send_read("query", body))[0]

    @Operation
    async def list_deleted_collections(
        self, limit: int | None = None, offset: int | None = None
    ) -> list[BinEntry]:
        route = add_page_query("deleted_collections", limit, offset)
        return list(await self._database.send_read(route))

    @Operation
    async def restore_collection(
        self, deleted_id: str, name: str | None = None
    ) -> Handle:
        """Restore an entry of list_deleted_collections, with a new ID."""
        route = f"deleted_collections/{escape_name(deleted_id)}/restore"
        return self._open_collection(
            await self._database.send_unkeyed_write("POST", route, {"name": name})
        )

    @Operation
    async def purge_collection(self, deleted_id: str) -> None:
        route = f"deleted_collections/{escape_name(deleted_id)}/purge"
        await self._database.send_unkeyed_write("POST", route, {})

    @Operation
    async def create_database(self, name: str) -> None:
        await self._tenant.send_unkeyed_write("POST", "databases", {"name": name})

    @Operation
    async def get_database(self, name: str) -> DatabaseInfo:
        route = f"databases/{escape_name(name)}"
        return cast(DatabaseInfo, await self._tenant.send_read(route))

    @Operation
    async def list_databases(
        self, limit: int | None = None, offset: int | None = None
    ) -> list[DatabaseInfo]:
        return list(
            await self._tenant.send_read(add_page_query("databases", limit, offset))
        )

    @Operation
    async def delete_database(self, name: str, *, permanent: bool = False) -> None:
        await send_delete(self._tenant, "databases", name, permanent)

    @Operation
    async def list_deleted_databases(
        self, limit: int | None = None, offset: int | None = None
    ) -> list[BinEntry]:
        route = add_page_query("deleted_databases", limit, offset)
        return list(await self._tenant.send_read(route))

    @Operation
    async def restore_database(
        self, deleted_id: str, name: str | None = None
    ) -> DatabaseInfo:
        route = f"deleted_databases/{escape_name(deleted_id)}/restore"
        return cast(
            DatabaseInfo,
            await self._tenant.send_unkeyed_write("POST", route, {"name": name}),
        )

    @Operation
    async def purge_database(self, deleted_id: str) -> None:
        route = f"deleted_databases/{escape_name(deleted_id)}/purge"
        await self._tenant.send_unkeyed_write("POST", route, {})

    @Operation
    async def get_tenant(self) -> TenantInfo:
        return cast(TenantInfo, await self._tenant.send_read(""))

    @Operation
    async def update_tenant(self, *, resource_name: str) -> None:
        await self._tenant.send_unkeyed_write(
            "PATCH", "", {"resource_name": resource_name}
        )

    @Operation
    async def get_usage(self) -> Usage:
        return cast(Usage, await self._tenant.send_read("usage"))

    @Operation
    async def get_quota(self) -> Quota:
        return cast(Quota, await self._tenant.send_read("quota"))

    # The remaining operations need the admin key.

    @Operation
    async def set_quota(self, **limits: Unpack[Quota]) -> None:
        """Replace the quota of this client's tenant. An omitted limit is removed."""
        await self._tenant.send_unkeyed_write("PUT", "quota", {**limits})

    @Operation
    async def update_quota(self, **limits: Unpack[Quota]) -> Quota:
        """Change the given limits, and return all."""
        return cast(
            Quota, await self._tenant.send_unkeyed_write("PATCH", "quota", {**limits})
        )

    @Operation
    async def create_key(
        self,
        *,
        name: str | None = None,
        read_only: bool = False,
        expires_at: datetime | None = None,
        application: bool = False,
        database: str | None = None,
        collection: str | None = None,
    ) -> KeyInfo:
        """Create a key for this client's tenant. Only this result has its secret."""
        body = {
            "name": name,
            "read_only": read_only,
            "expires_at": None
            if expires_at is None
            else require_time_zone(expires_at).isoformat(),
            "application": application,
            "database": database,
            "collection": collection,
        }
        return cast(
            KeyInfo, await self._tenant.send_unkeyed_write("POST", "keys", body)
        )

    @Operation
    async def list_keys(
        self, limit: int | None = None, offset: int | None = None
    ) -> list[KeyInfo]:
        return list(await self._tenant.send_read(add_page_query("keys", limit, offset)))

    @Operation
    async def rotate_key(self, key_id: str) -> KeyInfo:
        route = f"keys/{escape_name(key_id)}/rotate"
        return cast(KeyInfo, await self._tenant.send_unkeyed_write("POST", route))

    @Operation
    async def revoke_key(self, key_id: str) -> None:
        await send_delete(self._tenant, "keys", key_id)

    @Operation
    async def create_tenant(self, name: str) -> None:
        """Create a tenant without a database."""
        await self._root.send_unkeyed_write("POST", "tenants", {"name": name})

    @Operation
    async def list_tenants(
        self, limit: int | None = None, offset: int | None = None
    ) -> list[TenantInfo]:
        return list(
            await self._root.send_read(add_page_query("tenants", limit, offset))
        )

    @Operation
    async def suspend_tenant(self, name: str) -> None:
        await self._root.send_unkeyed_write(
            "POST", f"tenants/{escape_name(name)}/suspend"
        )

    @Operation
    async def resume_tenant(self, name: str) -> None:
        await self._root.send_unkeyed_write(
            "POST", f"tenants/{escape_name(name)}/resume"
        )

    @Operation
    async def delete_tenant(self, name: str, *, permanent: bool = False) -> None:
        await send_delete(self._root, "tenants", name, permanent)


async def send_delete(
    transport: Transport, parent_route: str, name: str, permanent: bool = False
) -> None:
    headers = {"x-logvec-permanent": "true"} if permanent else {}
    route = f"{parent_route}/{escape_name(name)}"
    await transport.send_unkeyed_write("DELETE", route, None, headers)


class Client(TenantRoutes[CollectionClient], Blocking):
    """A blocking client of one tenant and database."""

    _collection_type = CollectionClient

    def _open_connection(self, settings: ConnectionSettings) -> BlockingConnection:
        return BlockingConnection(settings)

    def close(self) -> None:
        """Close the connections, unless this client is from for_tenant or for_database and only shares them."""
        if self._owns_connection:
            run_blocking(self._connection.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class AsyncClient(TenantRoutes[AsyncCollectionClient], Asynchronous):
    """An asyncio client of one tenant and database."""

    _collection_type = AsyncCollectionClient

    def _open_connection(self, settings: ConnectionSettings) -> Any:
        # The import of aiohttp takes longer than that of the remaining package.
        from logvec.async_connections import AsyncConnection

        return AsyncConnection(settings)

    async def close(self) -> None:
        """Close the connections, unless this client is from for_tenant or for_database and only shares them."""
        if self._owns_connection:
            await self._connection.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
