"""Forks, through the official client."""

from typing import Any

import pytest
from chromadb.errors import InvalidArgumentError
from extension_support import Collection, Database, assert_error

pytestmark = pytest.mark.differs_from_chroma


def read_records(collection: Any) -> list[tuple[Any, ...]]:
    result = collection.get(include=["documents", "embeddings", "metadatas"])
    embeddings = [embedding.tolist() for embedding in result["embeddings"]]
    assert collection.count() == len(embeddings)
    return list(
        zip(
            result["ids"],
            embeddings,
            result["documents"],
            result["metadatas"],
            strict=True,
        )
    )


def test_fork_copies_records_and_settings(client: Any, database: Database) -> None:
    source = client.create_collection(
        "source",
        metadata={"owner": "agent"},
        configuration={"hnsw": {"space": "ip"}},
        embedding_function=None,
    )
    source.add(ids=["c", "b"], embeddings=[[1, 0], [0, 1]], documents=["tea", "train"])
    database.get_collection("source").wait_until_flushed()
    source.add(ids=["a"], embeddings=[[3, 0]], metadatas=[{"level": 1}])
    source.delete(ids=["b"])
    expected = [("c", [1, 0], "tea", None), ("a", [3, 0], None, {"level": 1})]
    fork = source.fork("fork")
    assert client.get_collection("fork").id == fork.id != source.id
    assert fork.metadata == {"owner": "agent"}
    with pytest.raises(InvalidArgumentError):
        fork.add(ids=["d"], embeddings=[[1.0]])
    assert read_records(fork) == read_records(source) == expected
    assert fork.query(query_embeddings=[[1, 0]])["distances"] == [[-2, 0]]


def test_writes_after_a_fork_are_isolated(client: Any, collection: Collection) -> None:
    source = client.get_collection(collection.name)
    fork = source.fork("fork")
    source.delete(ids=["a"])
    source.update(ids=["b"], metadatas=[{"level": 8}])
    fork.update(ids=["a", "b"], metadatas=[{"level": 9}, {"user": None}])
    fork.add(ids=["new"], embeddings=[[1.0]])
    unchanged = ("c", [0], None, {"user": "bob"})
    assert read_records(source) == [
        ("b", [0], None, {"user": "bob", "level": 8}),
        unchanged,
    ]
    assert read_records(fork) == [
        ("a", [0], None, {"user": "ann", "level": 9}),
        ("b", [0], None, None),
        unchanged,
        ("new", [1], None, None),
    ]


def test_invalid_fork_is_rejected(
    client: Any, database: Database, collection: Collection
) -> None:
    other = database.create_collection({"other": None})
    assert_error(collection.send_request("fork", new_name=other.name), 409)
    assert_error(collection.send_request("fork", new_name="a..b"), 400)
    assert other.get_ids() == ["other"]
    assert client.get_collection(collection.name).fork_count() == 0
    client.delete_collection(collection.name)
    assert_error(collection.send_request("fork", new_name="fork"), 404)


def test_fork_count_covers_the_whole_tree(
    client: Any, database: Database, collection: Collection
) -> None:
    root = client.get_collection(collection.name)
    child, sibling = root.fork("child"), root.fork("sibling")
    grandchild = child.fork("grandchild")
    client.delete_collection(sibling.name)
    assert [member.fork_count() for member in (root, child, grandchild)] == [3, 3, 3]
    client.delete_collection(root.name)
    database.call_route("POST", f"deleted_collections/{root.id}/purge")
    database.call_route("POST", f"deleted_collections/{sibling.id}/restore")
    assert child.fork_count() == client.get_collection("sibling").fork_count() == 3
