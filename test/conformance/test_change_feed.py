"""The change feed."""

import pytest
from extension_support import Collection, Database, Json, assert_error, build_metadatas

pytestmark = [pytest.mark.differs_from_chroma, pytest.mark.waits_for_flush]

MAX_PAGE_COUNT = 100


def read_changes(
    collection: Collection, cursor: str | None = None, limit: int = 100
) -> tuple[Json, set[str], str]:
    """Read pages until has_more is false. Return the metadata by written id, the deleted ids and the last cursor."""
    metadatas: Json = {}
    deleted_ids: set[str] = set()
    for _ in range(MAX_PAGE_COUNT):
        page = collection.call_route("changes", cursor=cursor, limit=limit)
        page_ids, cursor = page["ids"] + page["deleted_ids"], page["next_cursor"]
        assert len(set(page_ids)) == len(page_ids) <= limit and isinstance(cursor, str)
        metadatas.update(zip(page["ids"], page["metadatas"], strict=True))
        deleted_ids.update(page["deleted_ids"])
        if not page["has_more"]:
            return metadatas, deleted_ids, cursor
    raise AssertionError(f"has_more is true after {MAX_PAGE_COUNT} pages")


class TestChangeFeed:
    def test_feed_without_a_cursor_returns_all_records(
        self, collection: Collection
    ) -> None:
        collection.call_route("delete", ids=["b"])
        metadatas, _, cursor = read_changes(collection, limit=1)
        assert metadatas == {"a": {"user": "ann"}, "c": {"user": "bob"}}
        assert read_changes(collection, cursor)[:2] == ({}, set())

    def test_feed_returns_the_latest_state_of_written_records(
        self, database: Database
    ) -> None:
        collection = database.create_collection(build_metadatas(a=1, b=2, c=3, d=4))
        cursor = read_changes(collection)[2]
        collection.write_metadatas(
            "update", {"a": {"level": 1}, "b": {"level": 1}, "z": {"level": 1}}
        )
        collection.call_route("delete", ids=["b", "c"])
        collection.write_metadatas("add", {"c": {"level": 2}, "d": {"level": 2}})
        for _ in range(2):
            assert read_changes(collection, cursor)[:2] == (
                {"a": {"value": 1, "level": 1}, "c": {"level": 2}},
                {"b"},
            )
            collection.wait_until_flushed()

    def test_pages_divide_one_delete_by_filter(self, database: Database) -> None:
        collection = database.create_collection(
            {f"id-{index}": {"parity": index % 2} for index in range(40)}
        )
        collection.wait_until_flushed()
        cursor = read_changes(collection, limit=7)[2]
        collection.call_route("delete", where={"parity": 0})
        assert read_changes(collection, cursor, limit=3)[:2] == (
            {},
            {f"id-{index}" for index in range(0, 40, 2)},
        )

    def test_include_selects_columns_after_a_cursor_of_an_empty_collection(
        self, database: Database
    ) -> None:
        collection = database.create_collection()
        page = collection.call_route("changes")
        assert (page["ids"], page["deleted_ids"], page["has_more"]) == ([], [], False)
        collection.call_route("add", ids=["a"], embeddings=[[1.5]], documents=["tea"])
        result = collection.call_route("changes", cursor=page["next_cursor"])
        assert (result["ids"], result["documents"], result["embeddings"]) == (
            ["a"],
            ["tea"],
            None,
        )
        result = collection.call_route(
            "changes", cursor=page["next_cursor"], include=["embeddings"]
        )
        assert (result["ids"], result["documents"], result["embeddings"]) == (
            ["a"],
            None,
            [[1.5]],
        )

    def test_invalid_cursor_or_limit_is_rejected(
        self, database: Database, collection: Collection
    ) -> None:
        other_cursor = read_changes(database.create_collection({"a": None}))[2]
        for cursor in (other_cursor, "not a cursor"):
            assert_error(collection.send_request("changes", cursor=cursor), 400)
        assert_error(collection.send_request("changes", limit=0), 400)
        assert_error(collection.send_request("changes", limit=100_001), 400)

    def test_fork_and_restored_collection_have_their_own_feeds(
        self, database: Database
    ) -> None:
        source = database.create_collection(build_metadatas(a=1, b=2), name="source")
        cursor = read_changes(source)[2]
        fork = database.open_collection(source.call_route("fork", new_name="fork"))
        fork_cursor = read_changes(fork)[2]
        fork.call_route("delete", ids=["a"])
        assert read_changes(fork, fork_cursor)[:2] == ({}, {"a"})
        assert read_changes(source, cursor)[:2] == ({}, set())
        database.call_route("DELETE", "collections/source")
        assert_error(source.send_request("changes", cursor=cursor), 404)
        restored = database.open_collection(
            database.call_route("POST", f"deleted_collections/{source.id}/restore")
        )
        assert read_changes(restored)[0] == build_metadatas(a=1, b=2)
        for other in (fork, restored):
            assert_error(other.send_request("changes", cursor=cursor), 400)
