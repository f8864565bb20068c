"""Chroma's transactions, with the requests of Collection.conditional() in Python client 1.6.0."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any

import httpx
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

MAX_TOKEN_ATTEMPTS = 3


class ExpiredTokenError(Exception):
    """The server answered 412, which it may do after a flush of later writes."""


def retry_on_expired_token(test: Callable[..., None]) -> Callable[..., None]:
    """Repeat test, which must create its own collection, if a read token expires."""

    @functools.wraps(test)
    def run_attempts(**arguments: Any) -> None:
        for _ in range(MAX_TOKEN_ATTEMPTS - 1):
            with contextlib.suppress(ExpiredTokenError):
                return test(**arguments)
        return test(**arguments)

    return run_attempts


class Transaction:
    def __init__(self, collection: Collection) -> None:
        self.collection = collection
        self.read_token: int | None = None
        self.read_ids: set[str] = set()

    def send_request(self, operation: str, **body: Any) -> httpx.Response:
        response = self.collection.send_request(
            f"conditional/{operation}", read_token=self.read_token, **body
        )
        if response.status_code == 412:
            assert response.json()["error"] == "StaleReadError"
            raise ExpiredTokenError(f"read_token {self.read_token}: {response.text}")
        return response

    def read_metadatas(self, **body: Any) -> Json:
        result = parse_response(self.send_request("get", include=["metadatas"], **body))
        assert type(result["read_token"]) is int and 1 <= result["read_token"] < 2**53
        assert self.read_token in (None, result["read_token"])
        self.read_token = result["read_token"]
        self.read_ids.update(body.get("ids", []), result["ids"])
        return dict(zip(result["ids"], result["metadatas"], strict=True))

    def send_commit(
        self, *operations: tuple[str, Json], **options: Any
    ) -> httpx.Response:
        encoded = [
            {"operation": name, "payload": payload} for name, payload in operations
        ]
        return self.send_request(
            "commit", read_ids=sorted(self.read_ids), operations=encoded, **options
        )


def build_metadatas(*indexes: int) -> Json:
    return {f"id-{index}": {"index": index} for index in indexes}


@pytest.mark.waits_for_flush
@retry_on_expired_token
def test_commit_applies_every_operation_in_order(database: Database) -> None:
    collection = database.create_collection(build_metadatas(0, 1, 2, 3))
    transaction = Transaction(collection)
    assert transaction.read_metadatas(ids=["id-1", "id-2", "new"]) == build_metadatas(
        1, 2
    )
    response = transaction.send_commit(
        ("add", {"ids": ["new", "id-0"], "embeddings": [[1], [1]]}),
        ("update", {"ids": ["id-1"], "metadatas": [{"index": None, "level": 1}]}),
        (
            "delete",
            {
                "ids": ["id-2", "id-3"],
                "where": None,
                "where_document": None,
                "limit": None,
            },
        ),
        ("upsert", {"ids": ["id-3"], "embeddings": ["AAAAQA=="]}),
    )
    assert parse_response(response) == {
        "record_count": 6,
        "first_inserted_record_offset": 4,
    }
    for _ in range(2):
        assert list(collection.get_column("metadatas").items()) == [
            ("id-0", {"index": 0}),
            ("id-1", {"level": 1}),
            ("new", None),
            ("id-3", None),
        ]
        assert list(collection.get_column("embeddings").values()) == [
            [0],
            [0],
            [1],
            [2],
        ]
        collection.wait_until_flushed()


@pytest.mark.parametrize(
    "written_id, expected_success",
    [("id-1", False), ("absent", False), ("id-2", False), ("id-3", True)],
    ids=["read id", "id read as absent", "written id", "other id"],
)
@retry_on_expired_token
def test_commit_conflicts_with_later_writes_of_its_ids(
    database: Database, written_id: str, expected_success: bool
) -> None:
    collection = database.create_collection(build_metadatas(1, 2, 3))
    transaction = Transaction(collection)
    transaction.read_metadatas(ids=["id-1", "absent"])
    collection.write_metadatas("upsert", {written_id: None})
    response = transaction.send_commit(
        ("upsert", {"ids": ["id-2", "new"], "embeddings": [[2], [2]]})
    )
    if expected_success:
        parse_response(response)
    else:
        assert_conflict(response)
        assert response.json()["message"] == "conditional write conflict"
    assert ("new" in collection.get_ids()) == expected_success


@pytest.mark.waits_for_flush
@retry_on_expired_token
def test_reads_with_a_token_return_its_snapshot(database: Database) -> None:
    collection = database.create_collection(build_metadatas(*range(10)))
    transaction = Transaction(collection)
    transaction.read_metadatas(ids=["id-0"])
    collection.call_route("delete", ids=["id-1"])
    collection.write_metadatas("upsert", {"id-2": {"index": -1}, "new": {"index": -1}})
    assert transaction.read_metadatas(ids=["id-1", "id-2", "new"]) == build_metadatas(
        1, 2
    )
    assert transaction.read_metadatas(
        where={"index": {"$lt": 4}}, limit=3
    ) == build_metadatas(0, 1, 2)
    collection.wait_until_flushed()
    with pytest.raises(ExpiredTokenError):
        transaction.read_metadatas(ids=["id-1"])


def test_repeated_commit_with_a_key_does_not_conflict_with_itself(
    collection: Collection,
) -> None:
    transaction = Transaction(collection)
    transaction.read_metadatas(ids=["a"])
    for _ in range(2):
        response = transaction.send_commit(
            ("delete", {"ids": ["a"]}), idempotency_key="key"
        )
        assert parse_response(response) == {
            "record_count": 1,
            "first_inserted_record_offset": None,
        }


def test_invalid_commit_applies_nothing(collection: Collection) -> None:
    delete = {"operation": "delete", "payload": {"ids": ["a"]}}
    invalid_operations: list[Json] = [
        {"operation": "upsert", "payload": {"ids": ["z"], "embeddings": [[1, 2]]}},
        {"operation": "add", "payload": {"ids": ["z"], "embeddings": [None]}},
        {"operation": "delete", "payload": {"where": {"user": "bob"}}},
        {"operation": "merge", "payload": {"ids": ["z"]}},
    ]
    bodies: list[Json] = [
        {"operations": [delete, operation]} for operation in invalid_operations
    ]
    bodies.append({"operations": [delete], "read_ids": ["a"]})
    bodies += [{"operations": [delete], "read_token": token} for token in (0, 1000)]
    for body in bodies:
        assert_error(collection.send_request("conditional/commit", **body), 400)
    for token in (0, 1000):
        assert_error(collection.send_request("conditional/get", read_token=token), 400)
    assert collection.get_ids() == ["a", "b", "c"]
    assert parse_response(Transaction(collection).send_commit())["record_count"] == 0
    # Without a read, read_token is null and the commit is unconditional.
    parse_response(
        Transaction(collection).send_commit(
            ("upsert", {"ids": ["z"], "embeddings": [[1]]})
        )
    )
    assert collection.get_ids() == ["a", "b", "c", "z"]
