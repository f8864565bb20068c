"""Ordering, cursors and ranges on strings."""

from typing import Any

import pytest
from extension_support import Collection, Database, Json, assert_error, build_metadatas

pytestmark = pytest.mark.reads_partitions

MAX_PAGE_COUNT = 100


def build_order(key: str, direction: str = "asc") -> list[Json]:
    return [{"key": key, "direction": direction}]


def read_pages(
    collection: Collection, cursor: str | None = "", **body: Any
) -> list[list[str]]:
    pages: list[list[str]] = []
    while cursor is not None:
        assert len(pages) < MAX_PAGE_COUNT, (
            f"next_cursor is not null after {MAX_PAGE_COUNT} pages"
        )
        page = collection.call_route("get", cursor=cursor, **body)
        pages.append(page["ids"])
        cursor = page["next_cursor"]
    return pages


def test_values_sort_by_type_with_missing_values_last(database: Database) -> None:
    metadatas = build_metadatas(
        n=[0], i="a", g=2**53 + 1, e=1.0, b=True, m=None, k="\U0001f600"
    )
    metadatas |= build_metadatas(d=1, h="Z", f=2.0**53, a=False, j="\uff5e", c=-1.5)
    collection = database.create_collection(metadatas)
    collection.write_metadatas(
        "update", {"e": {"pinned": True}}
    )  # e stays before d, which has an equal value.
    assert collection.get_ids(order_by=[{"key": "value"}]) == list("abcedfghijknm")
    assert collection.get_ids(order_by=build_order("value", "desc")) == list(
        "kjihgfedcbanm"
    )


def test_second_key_breaks_ties_before_offset_and_limit(database: Database) -> None:
    collection = database.create_collection(
        build_metadatas(d=1, c=2, e=3, a=1, b=2, f=0)
    )
    order_by = build_order("value", "desc") + build_order("#id")
    assert collection.get_ids(order_by=order_by) == list("ebcadf")
    page = collection.get_column(
        "metadatas", order_by=order_by, where={"value": {"$lt": 3}}, offset=1, limit=2
    )
    assert list(page.items()) == [("c", {"value": 2}), ("a", {"value": 1})]


def test_written_order_follows_updates_and_ignores_skipped_adds(
    collection: Collection,
) -> None:
    collection.write_metadatas("add", build_metadatas(d=1))
    collection.call_route("delete", ids=["b"])
    for operation, record_id in [("add", "b"), ("update", "a"), ("add", "c")]:
        collection.write_metadatas(operation, {record_id: {"value": 1}})
    for _ in range(2):
        assert collection.get_ids(order_by=build_order("#inserted", "desc")) == list(
            "bdca"
        )
        order_by = build_order("#written", "desc")
        assert collection.get_ids(order_by=order_by) == list("abdc")
        collection.wait_until_flushed()


def test_cursor_pages_split_ties_and_end_with_null(database: Database) -> None:
    collection = database.create_collection(
        build_metadatas(a=2, b=None, c=1, d=1, e=1, f=None)
    )
    assert read_pages(collection, limit=4) == [list("abcd"), list("ef")]
    assert read_pages(collection, limit=2, order_by=build_order("value")) == [
        list("cd"),
        list("ea"),
        list("bf"),
    ]
    assert read_pages(collection, limit=2, where={"value": 7}) == [[]]
    assert "next_cursor" not in collection.call_route("get", limit=2)


def test_cursor_skips_nothing_after_deletes_and_a_flush(database: Database) -> None:
    collection = database.create_collection(
        build_metadatas(f=6, e=5, d=4, c=3, b=2, a=1)
    )
    page = collection.call_route(
        "get", cursor="", limit=2, order_by=build_order("value")
    )
    collection.call_route("delete", ids=["a", "b", "d"])
    collection.write_metadatas("update", {"c": {"pinned": True}})
    collection.wait_until_flushed()
    assert read_pages(
        collection, page["next_cursor"], limit=5, order_by=build_order("value")
    ) == [list("cef")]


def test_invalid_order_or_cursor_is_rejected(
    database: Database, collection: Collection
) -> None:
    order_by = [{"key": f"key-{index}"} for index in range(9)]
    assert collection.get_ids(order_by=order_by[:8]) == list("abc")
    for invalid_order in (
        order_by,
        [],
        build_order("user", "up"),
        build_order("#score"),
        [{"direction": "asc"}],
    ):
        assert_error(collection.send_request("get", order_by=invalid_order), 400, 422)
    body = {
        "cursor": collection.call_route("get", cursor="", limit=1)["next_cursor"],
        "limit": 1,
    }
    overrides: list[Json] = [
        {"offset": 1},
        {"limit": None},
        {"limit": 0},
        {"cursor": "not a cursor"},
    ]
    overrides += [{"where": {"user": "bob"}}, {"order_by": build_order("user")}]
    for override in overrides:
        assert_error(collection.send_request("get", **body | override), 400)
    assert_error(
        database.create_collection(build_metadatas(a=1, b=2)).send_request(
            "get", **body
        ),
        400,
    )


def test_string_range_compares_bytes_and_matches_only_strings(
    database: Database,
) -> None:
    metadatas = build_metadatas(
        a="2026-12-31", b="2027-01-01", c="2027-01-01T08:00", d=2028, e=["2028"], f=None
    )
    collection = database.create_collection(metadatas | build_metadatas(g="\U0001f600"))
    for name, expected_ids in {
        "$lt": "a",
        "$lte": "ab",
        "$gt": "cg",
        "$gte": "bcg",
    }.items():
        assert collection.get_ids(where={"value": {name: "2027-01-01"}}) == list(
            expected_ids
        )
    result = collection.call_route(
        "query", query_embeddings=[[0]], where={"value": {"$gt": "\uff5e"}}
    )
    assert result["ids"] == [["g"]]
    assert collection.call_route("delete", where={"value": {"$gte": ""}}) == {
        "deleted": 4
    }
    assert collection.get_ids() == list("def")
