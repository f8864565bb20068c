"""Expiry, through the official client."""

import math
import time
from typing import Any

import pytest
from chromadb.errors import InvalidArgumentError
from extension_support import Collection, Database, Json, assert_conflict, assert_error

pytestmark = [pytest.mark.differs_from_chroma, pytest.mark.waits_for_flush]

LIFETIME_SECONDS = 3
EXPIRY_TOLERANCE_SECONDS = 2
EXPIRES_AT = "logvec:expires_at"
TTL_SECONDS = "logvec:ttl_seconds"


def write_records(notes: Any, operation: str, metadatas: Json) -> None:
    """Write one record for each id in metadatas to notes, a collection of the official client."""
    embeddings = [[0.0]] * len(metadatas)
    getattr(notes, operation)(
        ids=list(metadatas), embeddings=embeddings, metadatas=list(metadatas.values())
    )


def get_expiry_times(notes: Any) -> Json:
    result = notes.get()
    return dict(
        zip(
            result["ids"],
            [(metadata or {}).get(EXPIRES_AT) for metadata in result["metadatas"]],
        )
    )


def wait_until_expired(expires_at: float) -> None:
    time.sleep(max(0, expires_at + EXPIRY_TOLERANCE_SECONDS - time.time()))


class TestExpiry:
    def test_record_is_present_until_its_time_and_absent_afterwards(
        self, client: Any
    ) -> None:
        notes = client.create_collection("notes", embedding_function=None)
        expires_at = int(time.time()) + LIFETIME_SECONDS + 0.9
        write_records(
            notes,
            "add",
            {"a": {EXPIRES_AT: expires_at}, "b": {EXPIRES_AT: 2**33}, "c": None},
        )
        while time.time() < expires_at:
            assert (
                get_expiry_times(notes) == {"a": expires_at, "b": 2**33, "c": None}
                or time.time() >= expires_at
            )
            time.sleep(0.05)
        wait_until_expired(expires_at)
        assert notes.count() == 2
        assert (
            notes.get(limit=1)["ids"]
            == notes.get(where={EXPIRES_AT: {"$gt": 0}})["ids"]
            == ["b"]
        )
        assert notes.get(ids=["a"])["ids"] == []
        assert sorted(notes.query(query_embeddings=[[0.0]], n_results=2)["ids"][0]) == [
            "b",
            "c",
        ]

    def test_writes_treat_an_expired_record_as_absent(
        self, client: Any, database: Database
    ) -> None:
        notes = client.create_collection("notes", embedding_function=None)
        expires_at = int(time.time()) + LIFETIME_SECONDS
        write_records(
            notes,
            "add",
            {key: {EXPIRES_AT: expires_at, "user": "ann"} for key in "abcd"}
            | {"e": None},
        )
        write_records(notes, "add", {"f": {EXPIRES_AT: 10**9}})
        database.get_collection("notes").wait_until_flushed()
        wait_until_expired(expires_at)
        write_records(notes, "add", {"a": {"level": 1}})
        write_records(notes, "upsert", {"b": {"level": 2}})
        write_records(notes, "update", {"c": {EXPIRES_AT: expires_at + 3600}})
        assert database.get_collection("notes").call_route(
            "delete", where={"user": "ann"}
        ) == {"deleted": 0}
        result = notes.get()
        assert (result["ids"], result["metadatas"][1:]) == (
            ["e", "a", "b"],
            [{"level": 1}, {"level": 2}],
        )

    def test_update_changes_or_removes_the_expiry_time(self, client: Any) -> None:
        notes = client.create_collection("notes", embedding_function=None)
        expires_at = math.ceil(time.time()) + LIFETIME_SECONDS
        write_records(
            notes, "add", {key: {EXPIRES_AT: expires_at} for key in "abc"} | {"d": None}
        )
        updates: Json = {"a": {EXPIRES_AT: expires_at + 3600}, "b": {EXPIRES_AT: None}}
        write_records(
            notes,
            "update",
            updates | {"c": {"level": 1}, "d": {EXPIRES_AT: expires_at}},
        )
        assert time.time() < expires_at, (
            f"two writes took more than {LIFETIME_SECONDS} s"
        )
        wait_until_expired(expires_at)
        assert get_expiry_times(notes) == {"a": expires_at + 3600, "b": None}

    def test_collection_ttl_applies_to_records_without_the_key(
        self, client: Any
    ) -> None:
        notes = client.create_collection(
            "notes", metadata={TTL_SECONDS: 0.5}, embedding_function=None
        )
        assert notes.metadata == {TTL_SECONDS: 0.5}
        notes.add(ids=["a"], embeddings=[[0.0]])
        write_records(
            notes,
            "upsert",
            {"b": {"level": 1}, "c": {EXPIRES_AT: 2**33}, "d": {EXPIRES_AT: None}},
        )
        wait_until_expired(time.time() + EXPIRY_TOLERANCE_SECONDS + 0.5)
        assert get_expiry_times(notes) == {"c": 2**33, "d": False}
        write_records(notes, "upsert", {"d": {"level": 2}})
        wait_until_expired(time.time() + EXPIRY_TOLERANCE_SECONDS + 0.5)
        assert get_expiry_times(notes) == {"c": 2**33, "d": False}

    def test_changed_ttl_applies_only_to_later_adds_and_upserts(
        self, client: Any
    ) -> None:
        notes = client.create_collection("notes", embedding_function=None)
        write_records(notes, "add", {"a": None, "b": None, "c": {EXPIRES_AT: 2**33}})
        notes.modify(metadata={TTL_SECONDS: 3600})
        start_time = time.time()
        for operation, record_id in [
            ("add", "a"),
            ("update", "b"),
            ("upsert", "c"),
            ("add", "d"),
        ]:
            write_records(notes, operation, {record_id: {"level": 1}})
        expected_time = pytest.approx(
            start_time + 3600, abs=time.time() - start_time + EXPIRY_TOLERANCE_SECONDS
        )
        notes.modify(metadata={"team": "a"})
        stored = client.get_collection("notes", embedding_function=None)
        assert stored.metadata == {"team": "a", TTL_SECONDS: 3600}
        notes.modify(metadata={"team": "a", TTL_SECONDS: False})
        write_records(notes, "add", {"e": {"level": 1}})
        assert get_expiry_times(notes) == {
            "a": None,
            "b": None,
            "c": expected_time,
            "d": expected_time,
            "e": None,
        }

    def test_invalid_reserved_key_or_value_is_rejected(self, client: Any) -> None:
        notes = client.create_collection("notes", embedding_function=None)
        entries: list[tuple[str, Any]] = [
            (EXPIRES_AT, value) for value in ("60", True, -1, 0, 3600, 1.8e12, [2**33])
        ]
        for key, value in [*entries, (TTL_SECONDS, 60), ("logvec:other", 60)]:
            with pytest.raises(InvalidArgumentError):
                write_records(notes, "upsert", {"a": None, "b": {key: value}})
        entries = [(TTL_SECONDS, value) for value in ("60", True, -1, 0)]
        for key, value in [*entries, (EXPIRES_AT, 2**33), ("logvec:other", 60)]:
            with pytest.raises(InvalidArgumentError):
                client.create_collection(
                    "other", metadata={key: value}, embedding_function=None
                )
            with pytest.raises(InvalidArgumentError):
                notes.modify(metadata={key: value})
        assert (notes.count(), client.count_collections()) == (0, 1)


def test_patch_sets_an_expiry_time_but_does_not_increment_it(
    collection: Collection,
) -> None:
    versions = collection.get_column("versions")
    assert_error(
        collection.send_request("patch", ids=["a"], increment={EXPIRES_AT: 1}), 400
    )
    assert collection.call_route(
        "patch", where={"user": "bob"}, metadata={EXPIRES_AT: 10**9}
    ) == {"patched": 2}
    assert_conflict(
        collection.send_request("delete", ids=["b"], if_versions=[versions["b"]])
    )
    collection.call_route("upsert", ids=["c"], embeddings=[[1]], if_versions=[0])
    assert collection.get_column("metadatas") == {"a": {"user": "ann"}, "c": None}
