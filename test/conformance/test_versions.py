"""Versions, conditional writes and patches."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from extension_support import (
    Collection,
    Database,
    Json,
    assert_conflict,
    assert_error,
    parse_response,
)

pytestmark = pytest.mark.differs_from_chroma


def build_metadatas(**values: Any) -> Json:
    """Return metadata with the key "value" for each id in values. None gives a record without metadata."""
    return {
        record_id: None if value is None else {"value": value}
        for record_id, value in values.items()
    }


class TestVersions:
    @pytest.mark.waits_for_flush
    def test_version_rises_only_when_the_record_is_written(
        self, collection: Collection
    ) -> None:
        versions = collection.get_column("versions")
        for operation in ("update", "upsert", "add"):
            if operation == "add":
                collection.call_route("delete", ids=["a"])
            collection.write_metadatas(operation, {"a": {"user": "ann"}})
            previous, versions = versions, collection.get_column("versions")
            assert all(
                type(version) is int and 1 <= version < 2**53
                for version in previous.values()
            )
            assert versions["a"] > previous["a"] and versions["b"] == previous["b"]
        collection.write_metadatas("add", {"b": {"skipped": True}})
        collection.wait_until_flushed()
        result = collection.call_route(
            "query", query_embeddings=[[0]], include=["versions"]
        )
        assert dict(zip(result["ids"][0], result["versions"][0])) == versions
        assert "versions" not in collection.call_route("get")

    @pytest.mark.waits_for_flush
    def test_one_stale_version_rejects_the_whole_write(
        self, collection: Collection
    ) -> None:
        versions = collection.get_column("versions")
        collection.write_metadatas("update", {"b": {"user": "eve"}})
        collection.call_route("delete", ids=["c"])
        for stale_id in "bc":
            body: Json = {
                "ids": ["a", stale_id],
                "if_versions": [versions["a"], versions[stale_id]],
            }
            assert_conflict(
                collection.send_request("upsert", embeddings=[[1], [1]], **body)
            )
            assert_conflict(
                collection.send_request("update", embeddings=[[1], [1]], **body)
            )
            assert_conflict(collection.send_request("delete", **body))
        assert collection.get_column("embeddings") == {"a": [0], "b": [0]}
        collection.wait_until_flushed()
        collection.call_route(
            "delete", ids=["a", "b"], if_versions=[versions["a"], None]
        )
        assert collection.get_ids() == []

    def test_version_zero_requires_an_absent_record(
        self, collection: Collection
    ) -> None:
        assert_conflict(
            collection.send_request(
                "upsert", ids=["a"], embeddings=[[1]], if_versions=[0]
            )
        )
        collection.call_route("delete", ids=["a"])
        collection.call_route(
            "upsert", ids=["a", "z"], embeddings=[[2], [3]], if_versions=[0, 0]
        )
        invalid_versions: list[list[Any]] = [[], [None, None], [-1], ["1"]]
        for if_versions in invalid_versions:
            assert_error(
                collection.send_request("delete", ids=["a"], if_versions=if_versions),
                400,
                422,
            )
        assert_error(
            collection.send_request(
                "delete", ids=["b"], where={"user": "bob"}, if_versions=[0]
            ),
            400,
        )
        assert collection.get_column("embeddings") == {
            "a": [2],
            "b": [0],
            "c": [0],
            "z": [3],
        }

    def test_repeated_idempotency_key_returns_the_first_result(
        self, collection: Collection
    ) -> None:
        for is_repetition in (False, True):
            assert (
                collection.send_request(
                    "add", "key-1", ids=["y"], embeddings=[[0]]
                ).status_code
                == 201
            )
            parse_response(
                collection.send_request(
                    "upsert", "key-2", ids=["z"], embeddings=[[0]], if_versions=[0]
                )
            )
            assert parse_response(
                collection.send_request("delete", "key-3", where={"user": "bob"})
            ) == {"deleted": 2}
            if not is_repetition:
                collection.call_route("delete", ids=["y"])
                collection.write_metadatas("update", {"a": {"user": "bob"}})
        assert collection.get_ids() == ["a", "z"]

    def test_idempotency_key_is_bound_to_one_accepted_request(
        self, database: Database, collection: Collection
    ) -> None:
        key = "k" * 128
        assert_error(
            collection.send_request("add", key + "k", ids=["z"], embeddings=[[1]]), 400
        )
        assert_error(
            collection.send_request("add", key, ids=["z"], embeddings=[[1, 2]]), 400
        )
        assert_conflict(
            collection.send_request("delete", key, ids=["a"], if_versions=[0])
        )
        for target in (collection, database.create_collection()):
            parse_response(target.send_request("add", key, ids=["z"], embeddings=[[1]]))
            assert_error(
                target.send_request("add", key, ids=["y"], embeddings=[[1]]), 409
            )
            assert_error(
                target.send_request("upsert", key, ids=["z"], embeddings=[[1]]), 409
            )
            assert target.get_ids(ids=["y", "z"]) == ["z"]

    def test_patch_merges_and_increments_the_selected_records(
        self, collection: Collection
    ) -> None:
        collection.write_documents("update", {"a": "tea", "b": "tea"})
        assert collection.call_route(
            "patch", ids=["a", "b", "b", "z"], increment={"hits": 2**53}
        ) == {"patched": 2}
        body: Json = {"where": {"user": "bob"}, "where_document": {"$contains": "tea"}}
        body |= {
            "metadata": {"user": None, "pinned": False},
            "increment": {"hits": 1, "score": -0.5},
        }
        assert collection.call_route("patch", **body) == {"patched": 1}
        assert collection.call_route("patch", **body) == {"patched": 0}
        assert collection.get_column("metadatas") == {
            "a": {"user": "ann", "hits": 2**53},
            "b": {"pinned": False, "hits": 2**53 + 1, "score": -0.5},
            "c": {"user": "bob"},
        }
        assert list(collection.get_column("documents").items()) == [
            ("a", "tea"),
            ("b", "tea"),
            ("c", None),
        ]

    def test_invalid_patch_applies_nothing(self, database: Database) -> None:
        metadatas = build_metadatas(a=1, b="1", c=True, d=[1], e=2**63 - 1, f=1.5e308)
        collection = database.create_collection(metadatas)
        bodies: list[Json] = [
            {"ids": ["a", record_id], "increment": {"value": 1}} for record_id in "bcde"
        ]
        bodies += [
            {"ids": ["a", "f"], "increment": {"value": value}}
            for value in (1.5e308, "1", True)
        ]
        bodies += [
            {"ids": ["a"], "metadata": {"value": 2}, "increment": {"value": 1}},
            {"metadata": {"value": 2}},
        ]
        for body in bodies:
            assert_error(collection.send_request("patch", **body), 400)
        assert collection.get_column("metadatas") == metadatas

    def test_patch_of_65536_matches_is_allowed(self, database: Database) -> None:
        collection = database.create_collection(
            {f"id-{index}": {"value": 1} for index in range(65_536)}
        )
        assert collection.call_route(
            "patch", where={"value": 1}, increment={"value": 1}
        ) == {"patched": 65_536}
        assert collection.get_ids(where={"value": {"$ne": 2}}) == []


def test_concurrent_increments_are_all_applied(collection: Collection) -> None:
    def increment_hits(index: int) -> None:
        if index % 3:
            selector: Json = (
                {"ids": ["a"]} if index % 3 == 1 else {"where": {"user": "ann"}}
            )
            assert collection.call_route(
                "patch", increment={"hits": 1}, **selector
            ) == {"patched": 1}
            return
        while True:
            current = collection.call_route(
                "get", ids=["a"], include=["metadatas", "versions"]
            )
            metadatas = [{"hits": current["metadatas"][0].get("hits", 0) + 1}]
            response = collection.send_request(
                "update",
                ids=["a"],
                metadatas=metadatas,
                if_versions=current["versions"],
            )
            if response.is_success:
                return
            assert_conflict(response)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_hits, range(60)))
    assert collection.get_column("metadatas")["a"]["hits"] == 60


def test_repeated_patch_with_a_key_increments_once(collection: Collection) -> None:
    for _ in range(2):
        response = collection.send_request(
            "patch", "key", ids=["a"], increment={"hits": 2**63 - 1}
        )
        assert parse_response(response) == {"patched": 1}
    assert collection.get_column("metadatas")["a"]["hits"] == 2**63 - 1
