"""A deleted collection, database or tenant can be listed, restored and purged."""

import time
from typing import Any

import httpx
import pytest
from extension_support import (
    Collection,
    Database,
    Json,
    assert_error,
    create_database,
    generate_name,
    parse_response,
)

pytestmark = pytest.mark.differs_from_chroma


def list_deleted_ids(database: Database, query: str = "") -> list[str]:
    return [
        entry["id"]
        for entry in database.call_route("GET", f"deleted_collections{query}")
    ]


def find_bin_entry(http_client: httpx.Client, bin_path: str, name: str) -> Any:
    [entry] = [
        entry
        for entry in parse_response(http_client.get(f"{bin_path}?limit=100"))
        if entry["name"] == name
    ]
    return entry


class TestRecycleBin:
    def test_deleted_collections_are_listed_newest_first(
        self, database: Database
    ) -> None:
        ids = []
        for _ in range(3):
            ids.append(database.create_collection(name="notes").id)
            database.call_route("DELETE", "collections/notes")
        assert list_deleted_ids(database) == ids[::-1]
        assert list_deleted_ids(database, "?limit=1&offset=1") == [ids[1]]
        entry = database.call_route("GET", "deleted_collections")[0]
        assert entry["name"] == "notes" and entry["deleted_at"] == pytest.approx(
            time.time(), abs=60
        )
        assert entry["expires_at"] > entry["deleted_at"]
        assert (
            database.call_route("GET", "collections"),
            database.call_route("GET", "collections_count"),
        ) == ([], 0)

    def test_restore_returns_settings_and_records_under_a_new_id(
        self, database: Database
    ) -> None:
        settings: Json = {
            "name": "notes",
            "metadata": {"team": "a"},
            "configuration": {"hnsw": {"space": "ip"}},
        }
        collection = database.create_collection(
            {"c": {"n": 1}, "b": {"n": 2}, "a": {"n": 3}}, **settings
        )
        collection.wait_until_flushed()
        collection.call_route("delete", ids=["b"])
        collection.write_documents("upsert", {"d": "tea", "c": "coffee"})
        expected = collection.call_route("get")
        database.call_route("DELETE", "collections/notes")
        description = database.call_route(
            "POST", f"deleted_collections/{collection.id}/restore"
        )
        assert (description["metadata"], description["dimension"]) == ({"team": "a"}, 1)
        restored = database.get_collection("notes")
        assert restored.id == description["id"] != collection.id
        assert restored.call_route("get") == expected
        assert restored.call_route("query", query_embeddings=[[3]], n_results=1)[
            "distances"
        ] == [[-2]]
        assert_error(collection.send_request("get"), 404)
        assert list_deleted_ids(database) == []

    def test_restore_to_a_name_in_use_keeps_the_entry(
        self, database: Database, collection: Collection
    ) -> None:
        database.call_route("DELETE", f"collections/{collection.name}")
        successor = database.create_collection(name=collection.name)
        route = f"deleted_collections/{collection.id}/restore"
        assert_error(database.send_request("POST", route), 409)
        assert_error(database.send_request("POST", route, name="a"), 400)
        assert database.call_route("POST", route, name="restored")["name"] == "restored"
        assert (database.get_collection("restored").get_ids(), successor.get_ids()) == (
            list("abc"),
            [],
        )
        assert_error(database.send_request("POST", route, name="restored-twice"), 404)

    def test_permanent_deletion_leaves_no_entry(
        self, database: Database, collection: Collection
    ) -> None:
        other = database.create_collection(name="other")
        assert database.send_request(
            "DELETE", "collections/other?permanent=true"
        ).is_client_error
        headers = {"x-logvec-permanent": "true"}
        parse_response(
            database.http_client.delete(
                database.build_path("collections/other"), headers=headers
            )
        )
        database.call_route("DELETE", f"collections/{collection.name}")
        assert list_deleted_ids(database) == [collection.id]
        database.call_route("POST", f"deleted_collections/{collection.id}/purge")
        assert list_deleted_ids(database) == []
        for collection_id in (collection.id, other.id):
            assert_error(
                database.send_request(
                    "POST", f"deleted_collections/{collection_id}/restore"
                ),
                404,
            )

    def test_database_is_restored_with_its_live_collections(
        self, database: Database, collection: Collection
    ) -> None:
        database.call_route(
            "DELETE", f"collections/{database.create_collection().name}"
        )
        database_id, bin_path = (
            database.call_route("GET")["id"],
            f"/tenants/{database.tenant}/deleted_databases",
        )
        database.call_route("DELETE")
        assert_error(database.send_request("GET"), 404)
        assert (
            find_bin_entry(database.http_client, bin_path, database.name)["id"]
            == database_id
        )
        description = parse_response(
            database.http_client.post(f"{bin_path}/{database_id}/restore", json={})
        )
        assert description["name"] == database.name
        [restored] = map(
            database.open_collection, database.call_route("GET", "collections")
        )
        assert (restored.name, restored.get_ids()) == (collection.name, list("abc"))
        assert_error(collection.send_request("get"), 404)

    def test_tenant_is_restored_without_its_keys(
        self, http_client: httpx.Client
    ) -> None:
        tenant = generate_name()
        if http_client.post("/tenants", json={"name": tenant}).status_code == 403:
            pytest.skip("LOGVEC_TOKEN is not the admin key")
        database = create_database(http_client, tenant, "main")
        database.create_collection({"a": None}, name="notes")
        parse_response(http_client.post(f"/tenants/{tenant}/keys", json={}))
        parse_response(http_client.delete(f"/tenants/{tenant}"))
        entry = find_bin_entry(http_client, "/deleted_tenants", tenant)
        parse_response(
            http_client.post(f"/deleted_tenants/{entry['id']}/restore", json={})
        )
        assert database.get_collection("notes").get_ids() == ["a"]
        assert parse_response(http_client.get(f"/tenants/{tenant}/keys")) == []
        parse_response(http_client.delete(f"/tenants/{tenant}"))

    def test_swap_refuses_an_idempotency_key(
        self, http_client: httpx.Client, database: Database
    ) -> None:
        active = database.create_collection({"a": None}, name="active")
        database.create_collection({"b": None}, name="staged")
        response = http_client.post(
            database.build_path("swap_collections"),
            json={"names": ["active", "staged"]},
            headers={"Idempotency-Key": "swap-1"},
        )
        assert_error(response, 400)
        assert "Idempotency-Key" in response.text
        assert database.get_collection("active").id == active.id

    def test_swap_exchanges_names_and_keeps_ids(self, database: Database) -> None:
        active = database.create_collection({"a": None}, name="active")
        staged = database.create_collection({"b": None}, name="staged")
        assert (
            database.call_route("POST", "swap_collections", names=["active", "staged"])
            == {}
        )
        assert_error(
            database.send_request(
                "POST", "swap_collections", names=["active", "missing"]
            ),
            404,
        )
        for names in (["active", "active"], ["active"], ["active", "staged", "third"]):
            assert_error(
                database.send_request("POST", "swap_collections", names=names), 400, 422
            )
        assert (
            database.get_collection("active").id,
            database.get_collection("staged").id,
        ) == (staged.id, active.id)
        assert (
            database.call_route("GET", f"collections/by-id/{active.id}")["name"]
            == "staged"
        )
        assert (active.get_ids(), staged.get_ids()) == (["a"], ["b"])
