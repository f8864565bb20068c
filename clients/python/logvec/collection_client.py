"""The routes of one collection, for Client and AsyncClient."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, Self, TypeVar, Unpack, cast

from logvec.blocking import Asynchronous, Blocking, Operation, run_blocking
from logvec.encoding import Array, Json, Vector, copy_json, encode_vector
from logvec.ranks import DEFAULT_CANDIDATE_COUNT, Rank, create_rank
from logvec.records import (
    ChangePage,
    Columns,
    Neighbor,
    Page,
    Record,
    ScoredRecord,
    Selector,
    Versions,
    parse_neighbors,
    parse_records,
    parse_scored_records,
    refuse_empty_text,
    select_columns,
)
from logvec.resources import CollectionInfo, Group, IndexingStatus
from logvec.transport import Transport

Result = TypeVar("Result")
OrderBy = Sequence[Mapping[str, str]]


def encode_columns(columns: Columns) -> Json:
    embeddings: Any = columns.get("embeddings")
    if embeddings is None:
        return {**columns}
    encoded = [None if row is None else encode_vector(row) for row in embeddings]
    return {**columns, "embeddings": encoded}


def create_query(
    vectors: Any, limit: int, include_embeddings: bool, selector: Selector
) -> Json:
    return {
        **selector,
        **select_columns(include_embeddings, "distances"),
        "query_embeddings": [encode_vector(vector) for vector in vectors],
        "n_results": limit,
    }


class CollectionRoutes:
    """A collection by its ID, so a rename or a swap of names does not redirect it.

    info is the collection's description at the time of the lookup. The object is safe for concurrent use.
    """

    def __init__(
        self, info: CollectionInfo, open_transport: Callable[[str], Transport]
    ) -> None:
        self.info, self.id = info, info["id"]
        self._open_transport = open_transport
        self._transport = open_transport(f"/collections/{self.id}")

    def __repr__(self) -> str:
        return f"{type(self).__name__}(name={self.name!r}, id={self.id!r})"

    @property
    def name(self) -> str:
        return self.info["name"]

    @Operation
    async def add_records(self, **columns: Unpack[Columns]) -> None:
        """Insert records, and skip the IDs that exist."""
        await self._transport.send_write("add", encode_columns(columns))

    @Operation
    async def upsert_records(
        self, *, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        """Insert records, and merge into those that exist. None removes a metadata key."""
        body = encode_columns(columns) | {"if_versions": if_versions}
        await self._transport.send_write("upsert", body)

    @Operation
    async def update_records(
        self, *, if_versions: Versions = None, **columns: Unpack[Columns]
    ) -> None:
        """Merge into records, and skip the IDs that are absent."""
        body = encode_columns(columns) | {"if_versions": if_versions}
        await self._transport.send_write("update", body)

    @Operation
    async def delete_records(
        self,
        *,
        limit: int | None = None,
        if_versions: Versions = None,
        **selector: Unpack[Selector],
    ) -> int:
        """Return the number of deleted records, or without a filter the number of IDs."""
        refuse_empty_text(selector)
        body = {**selector, "limit": limit, "if_versions": if_versions}
        return int((await self._transport.send_write("delete", body))["deleted"])

    @Operation
    async def patch_records(
        self,
        metadata: Mapping[str, Any] | None = None,
        increment: Mapping[str, float] | None = None,
        **selector: Unpack[Selector],
    ) -> int:
        """Merge metadata into the selected records, add the numbers of increment, and return the record count."""
        refuse_empty_text(selector)
        body = {**selector, "metadata": metadata, "increment": increment}
        return int((await self._transport.send_write("patch", body))["patched"])

    @Operation
    async def get_records(
        self,
        limit: int | None = None,
        *,
        offset: int | None = None,
        order_by: OrderBy | None = None,
        include_embeddings: bool = False,
        **selector: Unpack[Selector],
    ) -> list[Record]:
        """Return the selected records, in insertion order unless order_by is set."""
        body = {**selector, "limit": limit, "offset": offset, "order_by": order_by}
        body |= select_columns(include_embeddings)
        return parse_records(await self._transport.send_read("get", body))

    @Operation
    async def get_page(
        self,
        order_by: OrderBy | None = None,
        limit: int = 100,
        cursor: str | None = None,
        *,
        include_embeddings: bool = False,
        **selector: Unpack[Selector],
    ) -> Page:
        """Return the records after cursor, which is the next_cursor of a call with the same order_by and selector."""
        body = {
            **selector,
            "order_by": order_by,
            "limit": limit,
            "cursor": cursor or "",
        }
        body |= select_columns(include_embeddings)
        page = await self._transport.send_read("get", body)
        return Page(parse_records(page), page["next_cursor"])

    @Operation
    async def count_records(self, **selector: Unpack[Selector]) -> int:
        if not selector:
            return int(await self._transport.send_read("count"))
        return int((await self._transport.send_read("count", {**selector}))["count"])

    @Operation
    async def count_groups(self, key: str, **selector: Unpack[Selector]) -> list[Group]:
        """Return the record count of each value under a metadata key, in descending order."""
        result = await self._transport.send_read("count", {**selector, "group_by": key})
        return list(result["groups"])

    @Operation
    async def get_changes(
        self,
        cursor: str | None = None,
        limit: int | None = None,
        include_embeddings: bool = False,
    ) -> ChangePage:
        """Return the page after cursor, or raise CursorExpiredError. Without a cursor, the feed starts with all records."""
        include = select_columns(include_embeddings)["include"]
        body = {"cursor": cursor, "limit": limit, "include": include}
        page = await self._transport.send_read("changes", body)
        return ChangePage(
            parse_records(page),
            page["deleted_ids"],
            page["next_cursor"],
            page["has_more"],
            frozenset(page.get("literal_expiry_ids", ())),
        )

    @Operation
    async def query_records(
        self,
        vector: Vector,
        limit: int = 10,
        *,
        include_embeddings: bool = False,
        **selector: Unpack[Selector],
    ) -> list[Neighbor]:
        """Return the selected records that are nearest to vector, in ascending distance."""
        body = create_query([vector], limit, include_embeddings, selector)
        result = await self._transport.send_read("query", body)
        return parse_neighbors(result, self.id)[0]

    @Operation
    async def query_batch(
        self,
        vectors: Sequence[Vector] | Array,
        limit: int = 10,
        *,
        include_embeddings: bool = False,
        **selector: Unpack[Selector],
    ) -> list[list[Neighbor]]:
        """Return the result of query_records for each vector, from one snapshot."""
        body = create_query(vectors, limit, include_embeddings, selector)
        return parse_neighbors(await self._transport.send_read("query", body), self.id)

    @Operation
    async def search_records(
        self,
        *,
        vector: Vector | None = None,
        text: str | None = None,
        rank: Rank | Mapping[str, Any] | None = None,
        where: Mapping[str, Any] | None = None,
        limit: int = 10,
        offset: int = 0,
        candidate_count: int | None = None,
        group_by: Mapping[str, Any] | None = None,
        include_embeddings: bool = False,
    ) -> list[ScoredRecord]:
        """Return the best records by vector, by the keywords of text, by both, or by rank, in ascending score.

        vector and text each select candidate_count records, by default 100 or offset + limit if that is more.
        With both, the score is the negated reciprocal rank fusion over the union of the two lists.
        """
        if rank is None:
            if candidate_count is None:
                candidate_count = offset + limit
                if group_by is not None or (vector is not None and text is not None):
                    candidate_count = max(candidate_count, DEFAULT_CANDIDATE_COUNT)
            rank = create_rank(vector, text, candidate_count)
        elif not (vector is None and text is None and candidate_count is None):
            raise ValueError("rank excludes vector, text and candidate_count")
        keys = ["#score", "#document", "#metadata"]
        search = {
            "filter": where,
            "rank": rank,
            "group_by": group_by,
            "limit": {"offset": offset, "limit": limit},
            "select": {"keys": [*keys, "#embedding"] if include_embeddings else keys},
        }
        search = {name: value for name, value in search.items() if value is not None}
        result = await self._transport.send_read("search", {"searches": [search]})
        return parse_scored_records(result)

    async def _fetch_info(self) -> CollectionInfo:
        route = f"collections/by-id/{self.id}"
        return cast(CollectionInfo, await self._open_transport("").send_read(route))

    @Operation
    async def get_info(self) -> CollectionInfo:
        """Return the current name, settings and dimension."""
        return await self._fetch_info()

    @Operation
    async def get_indexing_status(self) -> IndexingStatus:
        return cast(IndexingStatus, await self._transport.send_read("indexing_status"))

    @Operation
    async def update_collection(
        self,
        *,
        name: str | None = None,
        metadata: Mapping[str, Any] | None = None,
        configuration: Mapping[str, Any] | None = None,
    ) -> None:
        """Rename the collection, replace its metadata, or change its configuration."""
        body = {
            "new_name": name,
            "new_metadata": metadata,
            "new_configuration": configuration,
        }
        await self._transport.send_unkeyed_write("PUT", "", body)

    async def _create_fork(self, name: str) -> Self:
        info = await self._transport.send_unkeyed_write(
            "POST", "fork", {"new_name": name}
        )
        return type(self)(info, self._open_transport)

    @Operation
    async def count_forks(self) -> int:
        return int((await self._transport.send_read("fork_count"))["count"])

    @Operation
    async def swap_names(self, other: "CollectionRoutes") -> None:
        """Exchange the current names of two collections. Each object keeps its records.

        After UnknownOutcomeError, look a name up, because a repetition would undo the swap.
        """
        transport = self._open_transport("")
        if (other_path := other._open_transport("").path) != transport.path:
            raise ValueError(
                f"expected a collection of {transport.path}, got one of {other_path}"
            )
        names = [(await each._fetch_info())["name"] for each in (self, other)]
        body = {"names": names, "ids": [self.id, other.id]}
        await transport.send_unkeyed_write("POST", "swap_collections", body)


class TransactionRoutes:
    """Reads see one snapshot, without the transaction's own writes, which are buffered until the commit."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._read_token: int | None = None
        self._read_ids: set[str] = set()
        self._operations: list[Json] = []

    @Operation
    async def get_records(
        self,
        limit: int | None = None,
        *,
        order_by: OrderBy | None = None,
        include_embeddings: bool = False,
        **selector: Unpack[Selector],
    ) -> list[Record]:
        body = {**selector, "limit": limit, "order_by": order_by}
        body |= select_columns(include_embeddings)
        requested_ids = copy_json(selector.get("ids")) or ()
        # Concurrent first reads get a token each. The first to return decides the snapshot, and the others are repeated.
        while True:
            sent_token = self._read_token
            result = await self._transport.send_read(
                "conditional/get", body | {"read_token": sent_token}
            )
            if self._read_token is None:
                self._read_token = result["read_token"]
            if self._read_token in (sent_token, result["read_token"]):
                self._read_ids.update(requested_ids, result["ids"])
                return self._parse_records(result)

    def add_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("add", columns)

    def upsert_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("upsert", columns)

    def update_records(self, **columns: Unpack[Columns]) -> None:
        self._buffer_write("update", columns)

    def delete_records(self, ids: Sequence[str]) -> None:
        payload = {"ids": copy_json(ids)}
        self._operations.append({"operation": "delete", "payload": payload})

    def _parse_records(self, result: Json) -> list[Record]:
        return parse_records(result)

    def _prepare_write(self, operation: Any, columns: Columns) -> Json:
        return dict(copy_json(encode_columns(columns)))

    def _buffer_write(self, operation: str, columns: Columns) -> None:
        payload = self._prepare_write(operation, columns)
        self._operations.append({"operation": operation, "payload": payload})

    async def _commit_writes(self) -> None:
        if self._operations:
            body = {
                "read_token": self._read_token,
                "read_ids": sorted(self._read_ids),
                "operations": self._operations,
            }
            await self._transport.send_write("conditional/commit", body)


class BlockingTransaction(TransactionRoutes, Blocking):
    """The argument of the callback of CollectionClient.run_transaction."""


class AsyncTransaction(TransactionRoutes, Asynchronous):
    """The argument of the callback of AsyncCollectionClient.run_transaction. Only get_records is a coroutine."""


TransactionType = TypeVar("TransactionType", bound=BlockingTransaction)


def run_blocking_transaction(
    transport: Transport,
    create_transaction: Callable[[], TransactionType],
    callback: Callable[[TransactionType], Result],
) -> Result:
    async def run_attempt() -> Result:
        transaction = create_transaction()
        result = callback(transaction)
        await transaction._commit_writes()
        return result

    return run_blocking(transport.repeat_after_conflicts(run_attempt))


class CollectionClient(CollectionRoutes, Blocking):
    """A collection of Client."""

    def fork_collection(self, name: str) -> Self:
        """Create a collection with the settings and records of this one."""
        return run_blocking(self._create_fork(name))

    def run_transaction(
        self, callback: Callable[[BlockingTransaction], Result]
    ) -> Result:
        """Commit the writes of callback. After a conflict, repeat it until the timeout."""
        transport = self._transport
        return run_blocking_transaction(
            transport, lambda: BlockingTransaction(transport), callback
        )


class AsyncCollectionClient(CollectionRoutes, Asynchronous):
    """A collection of AsyncClient."""

    async def fork_collection(self, name: str) -> Self:
        """Create a collection with the settings and records of this one."""
        return await self._create_fork(name)

    async def run_transaction(
        self, callback: Callable[[AsyncTransaction], Awaitable[Result]]
    ) -> Result:
        """Commit the writes of callback. After a conflict, repeat it until the timeout."""

        async def run_attempt() -> Result:
            transaction = AsyncTransaction(self._transport)
            result = await callback(transaction)
            await transaction._commit_writes()
            return result

        return await self._transport.repeat_after_conflicts(run_attempt)
