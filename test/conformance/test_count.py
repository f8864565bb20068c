"""Filtered and grouped counts."""

import pytest
from extension_support import Collection, Database, assert_error, build_metadatas


@pytest.mark.reads_partitions
def test_count_applies_both_filters(collection: Collection) -> None:
    collection.write_documents("update", {"a": "tea", "b": "tea", "c": "coffee"})
    assert collection.call_route("count") == {"count": 3}
    assert collection.call_route("count", where={"user": "bob"}) == {"count": 2}
    result = collection.call_route(
        "count", where={"user": "bob"}, where_document={"$contains": "tea"}
    )
    assert result == {"count": 1}
    assert collection.call_route("count", where={"user": "eve"}, group_by="user") == {
        "count": 0,
        "groups": [],
    }


@pytest.mark.reads_partitions
def test_groups_sort_by_count_and_then_by_value(database: Database) -> None:
    collection = database.create_collection(
        build_metadatas(a="1", b=None, c=1, d=True, e=1.0, f=[1], g=0.5)
    )
    result = collection.call_route("count", group_by="value")
    groups = [(group["value"], group["count"]) for group in result["groups"]]
    assert (result["count"], groups) == (
        7,
        [(1, 2), (None, 2), (True, 1), (0.5, 1), ("1", 1)],
    )
    assert groups[0][0] is not True and groups[2][0] is True


def test_10000_groups_are_allowed(database: Database) -> None:
    collection = database.create_collection(
        {f"id-{index}": {"value": -index} for index in range(10_000)}
    )
    expected = [{"value": value, "count": 1} for value in range(-9_999, 1)]
    assert collection.call_route("count", group_by="value")["groups"] == expected


@pytest.mark.reads_partitions
def test_groups_follow_updates_before_and_after_a_flush(collection: Collection) -> None:
    collection.write_metadatas("update", {"a": {"pinned": True}, "b": {"user": None}})
    expected = [{"value": value, "count": 1} for value in ("ann", "bob", None)]
    assert collection.call_route("count", group_by="user")["groups"] == expected
    collection.wait_until_flushed()
    assert collection.call_route("count", group_by="user")["groups"] == expected


def test_group_count_above_the_limit_is_rejected(database: Database) -> None:
    collection = database.create_collection(
        {str(index): {"value": index} for index in range(65_537)}
    )
    assert_error(collection.send_request("count", group_by="value"), 413)
    result = collection.call_route(
        "count", group_by="value", where={"value": {"$gt": 0}}
    )
    assert len(result["groups"]) == 65_536


def test_group_bytes_above_the_limit_are_rejected(database: Database) -> None:
    collection = database.create_collection(
        {str(index): {"value": f"{index:4000}"} for index in range(1100)}
    )
    assert_error(collection.send_request("count", group_by="value"), 413)


def test_invalid_count_is_rejected(collection: Collection) -> None:
    for group_by in ("", "#id", 1, ["user"], "k" * 1025):
        assert_error(collection.send_request("count", group_by=group_by), 400, 413, 422)
    assert_error(collection.send_request("count", limit=1), 400)
