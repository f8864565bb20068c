"""One query over several collections."""

from typing import Any

import httpx
import logvec
import pytest
from chromadb import Documents, EmbeddingFunction, FtsIndexConfig, Schema
from extension_support import (
    Collection,
    Database,
    Json,
    assert_error,
    create_database,
    generate_name,
    parse_response,
)

pytestmark = [pytest.mark.differs_from_chroma, pytest.mark.reads_partitions]


def test_database_query_merges_collections_with_ties_in_request_order(
    database: Database,
) -> None:
    first, second, empty = (database.create_collection() for _ in range(3))
    first.call_route(
        "add",
        ids=["z", "a", "b"],
        embeddings=[[1], [1], [0]],
        documents=["tea 1", "tea 2", "coffee"],
    )
    second.call_route(
        "add", ids=["c", "a"], embeddings=[[4], [-1]], documents=["tea 3", "tea 4"]
    )
    body: Json = {
        "query_embeddings": [[0], [4]],
        "n_results": 3,
        "where_document": {"$contains": "tea"},
    }
    result = database.call_route(
        "POST", "query", collections=[second.id, empty.id, first.id], **body
    )
    assert result["ids"] == [["a", "z", "a"], ["c", "z", "a"]]
    assert result["collection_ids"] == [[second.id, first.id, first.id]] * 2
    assert result["distances"] == [[1, 1, 1], [0, 9, 9]]
    assert result["documents"][0] == ["tea 4", "tea 1", "tea 2"]
    result = database.call_route(
        "POST", "query", collections=[first.id, second.id], **body
    )
    assert result["collection_ids"][0] == [first.id, first.id, second.id]


def test_database_query_validates_its_collections(
    database: Database, collection: Collection
) -> None:
    def send_query(*ids: str) -> httpx.Response:
        return database.send_request(
            "POST", "query", collections=ids, query_embeddings=[[0]]
        )

    empty_ids = [database.create_collection().id for _ in range(64)]
    assert parse_response(send_query(collection.id, *empty_ids[:63]))["ids"] == [
        list("abc")
    ]
    assert send_query(collection.id, *empty_ids).is_client_error
    cosine = database.create_collection(
        {"a": None}, configuration={"hnsw": {"space": "cosine"}}
    )
    two_dimensional = database.create_collection()
    two_dimensional.call_route("add", ids=["a"], embeddings=[[1, 2]])
    for other in (cosine, two_dimensional, collection):
        assert_error(send_query(collection.id, other.id), 400)
    assert_error(send_query(), 400)
    other_database = create_database(
        database.http_client, database.tenant, generate_name()
    )
    assert_error(
        send_query(collection.id, other_database.create_collection({"a": None}).id), 404
    )
    other_database.call_route("DELETE")


def test_limits_apply_to_the_sum_over_the_collections(database: Database) -> None:
    ids = [database.create_collection({"a": None}).id for _ in range(4)]
    oversized_fields: Json = {
        "query_embeddings": [[0]] * 1025,
        "n_results": 250_001,
        "where_document": {"$contains": "a" * (2 << 20)},
        "ids": [f"{index:04096d}" for index in range(2049)],
    }
    for name, value in oversized_fields.items():
        body = {"query_embeddings": [[0]], name: value}
        database.call_route("POST", "query", collections=ids[:3], **body)
        response = database.send_request("POST", "query", collections=ids, **body)
        assert_error(response, 400)
        assert name in response.text and "each of 4 collections" in response.text


def test_query_without_searched_rows_has_the_shape_of_its_vectors(
    database: Database, collection: Collection
) -> None:
    empty = database.create_collection()
    for ids, vectors in (([empty.id], [[0], [1]]), ([collection.id, empty.id], [])):
        result = database.call_route(
            "POST", "query", collections=ids, query_embeddings=vectors
        )
        assert result["ids"] == result["collection_ids"] == [[]] * len(vectors)


def test_filter_needs_its_index_in_every_collection(
    client: Any, database: Database, collection: Collection
) -> None:
    schema = Schema().delete_index(FtsIndexConfig(), key="#document")
    restricted = client.create_collection(
        "restricted", schema=schema, embedding_function=None
    )
    body = {
        "collections": [collection.id, str(restricted.id)],
        "query_embeddings": [[0]],
    }
    database.call_route("POST", "query", **body)
    assert_error(
        database.send_request(
            "POST", "query", where_document={"$contains": "a"}, **body
        ),
        400,
    )


class LengthEmbedding(EmbeddingFunction[Documents]):
    def __init__(self) -> None:
        pass

    def __call__(self, input: Documents) -> Any:
        return [[float(len(document))] for document in input]


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_python_package_returns_each_match_with_its_collection(client: Any) -> None:
    own, shared = (
        logvec.Collection(
            client.create_collection(name, embedding_function=LengthEmbedding())
        )
        for name in ("own", "shared")
    )
    own.add_records(
        ids=["a", "b"], documents=["tea", "water"], metadatas=[{"n": 1}, {"n": 2}]
    )
    shared.add_records(ids=["a"], documents=["milk"], metadatas=[{"n": 1}])
    matches = logvec.query_collections([own, shared], "soda", result_count=2)
    assert [
        (match.collection, match.record.document, match.distance) for match in matches
    ] == [(shared, "milk", 0), (own, "tea", 1)]
    [match] = logvec.query_collections([own, shared], [0.0], where={"n": 2})
    assert (match.record.id, match.record.metadata) == ("b", {"n": 2})
