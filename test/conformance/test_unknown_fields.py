"""An unknown request field or query parameter gets 400, and the request has no effect."""

from typing import Any

import pytest
from extension_support import (
    Collection,
    Database,
    assert_error,
    assert_unknown_name,
    generate_name,
)

pytestmark = pytest.mark.differs_from_chroma


class TestUnknownFields:
    def test_unknown_field_of_a_read_is_rejected_unless_null(
        self, collection: Collection
    ) -> None:
        values: list[Any] = [{"user": "ann"}, False, 0, "", [], {}]
        for value in values:
            assert_unknown_name(
                collection.send_request("get", filter=value), "filter", "where_document"
            )
        assert_unknown_name(
            collection.send_request("query", query_embeddings=[[0]], top_k=1),
            "top_k",
            "n_results",
        )
        assert collection.get_ids(filter=None) == ["a", "b", "c"]

    def test_write_with_unknown_field_applies_nothing(
        self, collection: Collection
    ) -> None:
        expected = collection.get_column("embeddings")
        for operation in ("add", "upsert", "update"):
            response = collection.send_request(
                operation, ids=["a", "z"], embeddings=[[1], [2]], payloads=["x", "y"]
            )
            assert_unknown_name(response, "payloads", "metadatas")
        response = collection.send_request(
            "delete", where={"user": "bob"}, whereDocument={"$contains": "tea"}
        )
        assert_unknown_name(response, "whereDocument", "where_document")
        assert collection.get_column("embeddings") == expected

    def test_field_of_another_route_is_rejected(self, collection: Collection) -> None:
        assert_unknown_name(
            collection.send_request("get", n_results=1), "n_results", "limit"
        )
        assert_unknown_name(
            collection.send_request("query", query_embeddings=[[0]], offset=1),
            "offset",
            "n_results",
        )
        assert_unknown_name(
            collection.send_request("delete", where={"user": "bob"}, offset=1),
            "offset",
            "limit",
        )
        response = collection.send_request(
            "update", ids=["a"], documents=["tea"], where={"user": "bob"}
        )
        assert_unknown_name(response, "where", "metadatas")
        assert collection.get_column("documents") == dict.fromkeys("abc")

    def test_catalog_routes_reject_unknown_fields(
        self, database: Database, collection: Collection
    ) -> None:
        response = database.send_request(
            "POST", "collections", name=generate_name(), metric="cosine"
        )
        assert_unknown_name(response, "metric", "configuration")
        response = database.http_client.put(
            collection.path, json={"new_name": generate_name(), "labels": {"a": 1}}
        )
        assert_unknown_name(response, "labels", "new_metadata")
        assert [
            entry["name"] for entry in database.call_route("GET", "collections")
        ] == [collection.name]
        body = {"name": generate_name(), "region": "west"}
        response = database.http_client.post(
            f"/tenants/{database.tenant}/databases", json=body
        )
        assert_unknown_name(response, "region", "name")

    def test_unknown_query_parameter_is_rejected(
        self, database: Database, collection: Collection
    ) -> None:
        assert_unknown_name(
            database.http_client.get(f"{collection.path}/count?where=ann"),
            "where",
            "read_level",
        )
        assert_unknown_name(
            database.send_request("GET", "collections?limit=1&page=2"), "page", "offset"
        )
        assert_error(collection.send_request("delete?dry_run=true", ids=["a"]), 400)
        assert collection.get_ids() == ["a", "b", "c"]

    def test_fields_of_the_official_client_stay_valid(self, client: Any) -> None:
        notes = client.get_or_create_collection(
            "notes", metadata={"team": "a"}, embedding_function=None
        )
        for write_records in (notes.add, notes.upsert, notes.update):
            write_records(
                ids=["a"],
                embeddings=[[1.0]],
                documents=["tea"],
                metadatas=[{"level": 1}],
                uris=["file:a"],
            )
        selector = {
            "ids": ["a"],
            "where": {"level": 1},
            "where_document": {"$contains": "tea"},
        }
        assert notes.get(**selector, limit=1, offset=0)["ids"] == ["a"]
        assert notes.query(query_embeddings=[[1.0]], n_results=1, **selector)[
            "ids"
        ] == [["a"]]
        notes.modify(
            name="renamed",
            metadata={"team": "b"},
            configuration={"hnsw": {"ef_search": 50}},
        )
        assert [entry.name for entry in client.list_collections(limit=5, offset=0)] == [
            "renamed"
        ]
        notes.delete(**selector, limit=1)
        assert notes.count() == 0
