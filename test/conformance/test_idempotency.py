"""The Idempotency-Key header, issue times and cancellations."""

from concurrent.futures import ThreadPoolExecutor

import httpx
from extension_support import Collection, Database, assert_error, parse_response


def add_record(collection: Collection, key: str, issue_time: str) -> httpx.Response:
    return collection.http_client.post(
        f"{collection.path}/add",
        json={"ids": [key], "embeddings": [[0]]},
        headers={"Idempotency-Key": key, "X-Logvec-Issue-Time": issue_time},
    )


def test_repeated_key_returns_the_first_result(collection: Collection) -> None:
    for is_repetition in (False, True):
        assert (
            collection.send_request(
                "add", "key-1", ids=["y"], embeddings=[[0]]
            ).status_code
            == 201
        )
        parse_response(
            collection.send_request("upsert", "key-2", ids=["z"], embeddings=[[0]])
        )
        assert parse_response(
            collection.send_request("delete", "key-3", where={"user": "bob"})
        ) == {"deleted": 2}
        if not is_repetition:
            collection.call_route("delete", ids=["y"])
            collection.call_route("update", ids=["z"], embeddings=[[1]])
            collection.write_metadatas("update", {"a": {"user": "bob"}})
    assert collection.get_column("embeddings") == {"a": [0], "z": [1]}


def test_key_is_bound_to_one_accepted_request(
    database: Database, collection: Collection
) -> None:
    key = "k" * 128
    assert_error(
        collection.send_request("add", key + "k", ids=["z"], embeddings=[[1]]), 400
    )
    assert_error(
        collection.send_request("add", key, ids=["z"], embeddings=[[1, 2]]), 400
    )
    for target in (collection, database.create_collection()):
        parse_response(target.send_request("add", key, ids=["z"], embeddings=[[1]]))
        conflict = target.send_request("add", key, ids=["y"], embeddings=[[1]])
        assert_error(conflict, 409)
        assert conflict.json()["error"] == "ChromaError"
        assert_error(
            target.send_request("upsert", key, ids=["z"], embeddings=[[1]]), 409
        )
        assert target.get_ids(ids=["y", "z"]) == ["z"]


def test_concurrent_repetitions_delete_once(database: Database) -> None:
    collection = database.create_collection(
        {f"id-{index}": {"user": "bob"} for index in range(40)}
    )

    def delete_two_records(index: int) -> object:
        return parse_response(
            collection.send_request(
                "delete", f"key-{index // 4}", where={"user": "bob"}, limit=2
            )
        )

    with ThreadPoolExecutor(16) as pool:
        assert list(pool.map(delete_two_records, range(32))) == [{"deleted": 2}] * 32
    assert collection.get_ids() == [f"id-{index}" for index in range(16, 40)]


def test_chunked_write_is_applied_once(collection: Collection) -> None:
    for expected_ids in (["z"], []):
        parse_response(
            collection.send_request(
                "upsert",
                "key",
                ids=["y", "z"],
                embeddings=[[0], [0]],
                documents=["x" * (5 << 20)] * 2,
            )
        )
        assert collection.get_ids(ids=["z"]) == expected_ids
        collection.call_route("delete", ids=["z"])


def test_cancellation_decides_the_outcome(
    database: Database, collection: Collection
) -> None:
    issue_time = collection.call_route("issue_time")["issue_time"]
    parse_response(add_record(collection, "y", issue_time))
    for _ in range(2):
        assert parse_response(collection.send_request("cancel", "y")) == {
            "applied": True
        }
        assert parse_response(collection.send_request("cancel", "z")) == {
            "applied": False
        }
        parse_response(add_record(collection, "y", issue_time))
        assert_error(add_record(collection, "z", issue_time), 409)
    assert collection.get_ids(ids=["y", "z"]) == ["y"]
    assert_error(add_record(database.create_collection(), "y", issue_time), 412)
