"""Every route through every client, compared with docs/openapi.yaml."""

import json
import re
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import jsonschema
import logvec
import pytest
import yaml
from extension_support import generate_name

SPECIFICATION = yaml.safe_load(
    (Path(__file__).parents[2] / "docs/openapi.yaml").read_text()
)
TENANT_PATH = "/api/v2/tenants/{tenant}"
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in SPECIFICATION["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
# The request fields that no client sends, by operationId.
OMITTED_FIELDS = {
    # The server refuses it.
    "addRecords": {"if_versions"},
    # A transaction reads one page.
    "getSnapshotRecords": {"cursor", "offset"},
    # It has no effect.
    "searchRecords": {"read_level"},
}
FUTURE_TIME = datetime(2100, 1, 1, tzinfo=UTC)
SELECTOR = {
    "ids": ["a", "b"],
    "where": {"user": "ann"},
    "where_document": {"$contains": "tea"},
}


def list_ids(records):
    return [record.id for record in records]


def find_operation(request):
    path = urlsplit(request.target).path
    [key] = [
        (method, template)
        for method, template in OPERATIONS
        if method == request.method
        and re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", template), path)
    ]
    return key


def resolve_reference(node):
    if "$ref" not in node:
        return node
    _, _, section, name = node["$ref"].split("/")
    return SPECIFICATION["components"][section][name]


def list_fields(schema):
    schema = resolve_reference(schema)
    return set(schema.get("properties", ())).union(
        *map(list_fields, schema.get("allOf", ()))
    )


def call_tenant_routes(client, admin_key):
    name = generate_name()
    client.create_tenant(name)
    other = client.for_tenant(name, admin_key)
    other.update_tenant(resource_name="resource")
    client.suspend_tenant(name)
    assert other.get_tenant() == {
        "name": name,
        "resource_name": "resource",
        "suspended": True,
    }
    client.resume_tenant(name)
    assert not other.get_tenant().get("suspended")
    assert len(client.list_tenants(limit=1, offset=1)) == 1
    limits = {
        "requests_per_second": 9000,
        "max_collections": 5,
        "max_stored_bytes": 1 << 30,
    }
    other.set_quota(**limits)
    assert other.get_quota() == limits
    limits = {name: 2 * value for name, value in limits.items()}
    assert other.update_quota(**limits) == limits
    assert other.get_usage()["collection_count"] == 0
    client.delete_tenant(name, permanent=True)
    with pytest.raises(logvec.NotFoundError):
        other.get_tenant()


def call_key_routes(client):
    assert client.create_key(application=True)["scope"] == "application"
    key = client.create_key(
        name="reader",
        read_only=True,
        expires_at=FUTURE_TIME,
        database="main",
        collection="notes",
    )
    assert (key["scope"], key["read_only"]) == ("collection", True)
    assert datetime.fromisoformat(key["expires_at"]) == FUTURE_TIME
    assert client.rotate_key(key["id"])["key"] != key["key"]
    assert [entry["id"] for entry in client.list_keys(limit=1, offset=1)] == [key["id"]]
    client.revoke_key(key["id"])
    assert len(client.list_keys()) == 1


def call_database_routes(client):
    client.create_database("second")
    assert client.get_database("second")["name"] == "second"
    assert [entry["name"] for entry in client.list_databases(limit=1, offset=1)] == [
        "second"
    ]
    assert client.for_database("second").count_collections() == 0
    client.delete_database("second")
    [entry] = client.list_deleted_databases(limit=1, offset=0)
    assert client.restore_database(entry["id"], name="third")["name"] == "third"
    client.delete_database("third")
    client.purge_database(client.list_deleted_databases()[0]["id"])
    client.create_database("fourth")
    client.delete_database("fourth", permanent=True)
    assert client.list_deleted_databases() == []


def call_collection_routes(client, notes):
    other = client.get_or_create_collection("other", space="cosine", metadata={"k": 1})
    assert other.info["configuration_json"]["hnsw"]["space"] == "cosine"
    other.update_collection(
        name="renamed", metadata={"k": 2}, configuration={"hnsw": {"ef_search": 9}}
    )
    assert client.get_collection("renamed").info["metadata"] == {"k": 2}
    assert client.get_collection_by_id(other.id).name == "renamed"
    client.delete_collection("renamed")
    [entry] = client.list_deleted_collections(limit=1, offset=0)
    assert client.restore_collection(entry["id"], name="restored").id != other.id
    client.delete_collection("restored")
    client.purge_collection(client.list_deleted_collections()[0]["id"])
    client.create_collection("with-schema", schema=notes.info["schema"])
    client.delete_collection("with-schema", permanent=True)
    assert client.list_deleted_collections() == []
    fork = notes.fork_collection("second")
    assert (notes.count_forks(), client.count_collections()) == (1, 2)
    assert list_ids(client.list_collections(limit=1, offset=1)) == [fork.id]
    notes.swap_names(fork)
    assert notes.get_info()["name"] == "second"
    neighbors = client.query_collections(
        [notes, fork], [0], limit=3, include_embeddings=True, **SELECTOR
    )
    assert [(each.id, each.collection_id) for each in neighbors] == [
        ("a", notes.id),
        ("a", fork.id),
    ]


def call_read_routes(notes):
    descending = [{"key": "n", "direction": "desc"}]
    [record] = notes.get_records(include_embeddings=True, **SELECTOR)
    assert (record.document, record.metadata, record.embedding) == (
        "green tea",
        {"user": "ann", "n": 1},
        [0],
    )
    assert list_ids(notes.get_records(limit=1, offset=1, order_by=descending)) == ["b"]
    page = notes.get_page(order_by=descending, limit=2)
    last_page = notes.get_page(order_by=descending, limit=2, cursor=page.next_cursor)
    assert (list_ids(page.records + last_page.records), last_page.next_cursor) == (
        ["c", "b", "a"],
        None,
    )
    assert (notes.count_records(), notes.count_records(**SELECTOR)) == (3, 1)
    assert notes.count_groups("user") == [
        {"value": "ann", "count": 2},
        {"value": "bob", "count": 1},
    ]
    assert [(each.id, each.distance) for each in notes.query_records([2], limit=2)] == [
        ("c", 0),
        ("b", 1),
    ]
    assert notes.query_records([2], include_embeddings=True, **SELECTOR)[
        0
    ].embedding == [0]
    assert notes.query_records([2], where={"user": "nobody"}) == []
    assert list(map(list_ids, notes.query_batch([[0], [2]], limit=1))) == [["a"], ["c"]]
    assert list_ids(notes.search_records(text="coffee")) == ["b"]
    assert notes.get_indexing_status()["total_ops"] == 3


def call_write_routes(notes, proxy):
    cursor = notes.get_changes().next_cursor
    columns = {
        "embeddings": [[0.5]],
        "documents": ["text"],
        "metadatas": [{"k": 1}],
        "uris": ["file:d"],
    }
    notes.add_records(ids=["d"], **columns)
    notes.upsert_records(ids=["e"], if_versions=[0], **columns)
    [record] = notes.get_records(ids=["e"])
    notes.update_records(ids=["e"], if_versions=[record.version], **columns)
    proxy.inject_faults("/delete", proxy.drop_request)
    with pytest.raises(logvec.ConflictError):
        notes.delete_records(ids=["e"], if_versions=[record.version])
    assert notes.patch_records(metadata={"k": 1}, increment={"n": 10}, **SELECTOR) == 1

    def copy_record(transaction):
        transaction.get_records(ids=["b"])
        [record] = transaction.get_records(
            limit=1, order_by=[{"key": "n"}], include_embeddings=True, **SELECTOR
        )
        transaction.add_records(ids=["f"], embeddings=[record.embedding])
        transaction.upsert_records(
            ids=["f"], embeddings=[[3]], metadatas=[record.metadata]
        )
        transaction.update_records(ids=["f"], documents=["copy"])
        transaction.delete_records(["d", "e"])
        return record.id

    assert notes.run_transaction(copy_record) == "a"
    assert notes.delete_records(limit=1, **SELECTOR) == 1
    page = notes.get_changes(cursor=cursor, limit=100, include_embeddings=True)
    assert [
        (each.id, each.document, each.metadata, each.embedding) for each in page.records
    ] == [("f", "copy", {"user": "ann", "n": 11, "k": 1}, [3])]
    assert "a" in page.deleted_ids and not page.has_more


def test_client_covers_every_tenant_route_and_field(connect, notes, proxy, admin_key):
    client = connect()
    call_tenant_routes(client, admin_key)
    call_key_routes(client)
    call_database_routes(client)
    call_read_routes(notes)
    call_collection_routes(client, notes)
    call_write_routes(notes, proxy)
    requests = {key: [] for key in OPERATIONS}
    for request in proxy.requests:
        requests[find_operation(request)].append(request)
    for key, operation in OPERATIONS.items():
        if key[1].startswith(TENANT_PATH):
            assert requests[key], f"no method sends {key}"
            check_parameters(operation, requests[key])
            check_bodies(operation, requests[key])


def check_parameters(operation, requests):
    sent_names = {
        name
        for request in requests
        for name in [*request.headers, *parse_qs(urlsplit(request.target).query)]
    }
    parameters = map(resolve_reference, operation.get("parameters", ()))
    expected_names = {parameter["name"].lower() for parameter in parameters}
    assert expected_names - {"read_level"} <= sent_names, operation["operationId"]


def check_bodies(operation, requests):
    if "requestBody" not in operation:
        return
    schema = operation["requestBody"]["content"]["application/json"]["schema"]
    validator = jsonschema.Draft202012Validator(
        schema | {"components": SPECIFICATION["components"]}
    )
    bodies = [json.loads(request.content) for request in requests]
    for body in bodies:
        validator.validate(body)
    omitted_fields = OMITTED_FIELDS.get(operation["operationId"], set())
    assert set().union(*bodies) == list_fields(schema) - omitted_fields, operation[
        "operationId"
    ]


def test_search_fuses_the_union_of_vector_and_text(notes):
    found = notes.search_records(
        vector=[0], text="E4012", candidate_count=2, include_embeddings=True
    )
    assert {each.id: each.score for each in found} == pytest.approx(
        {"a": -1 / 60, "c": -1 / 60, "b": -1 / 61}
    )
    assert [each.embedding for each in found] == [[0], [2], [1]]
    found = notes.search_records(vector=[0], text="E4012", where={"user": "ann"})
    assert [(each.id, each.document, each.metadata["n"]) for each in found] == [
        ("c", "error E4012", 3),
        ("a", "green tea", 1),
    ]
    assert list_ids(notes.search_records(vector=[0], limit=1, offset=2)) == ["c"]
    best_per_user = {
        "keys": ["user"],
        "aggregate": {"$min_k": {"keys": ["#score"], "k": 1}},
    }
    assert list_ids(
        notes.search_records(vector=[1.9], limit=2, group_by=best_per_user)
    ) == ["c", "b"]
    assert list_ids(notes.search_records(rank={"$bm25": {"query": "tea"}})) == ["a"]
    with pytest.raises(ValueError, match="rank excludes"):
        notes.search_records(text="tea", rank={"$bm25": {"query": "tea"}})
    with pytest.raises(ValueError, match="expected vector"):
        notes.search_records()


@pytest.mark.parametrize(
    "name",
    ["..", ".", "notes#2", "notes?2", "notes/", "../notes", "%6Eotes", "notes é"],
)
def test_name_addresses_no_other_resource(connect, notes, admin, name):
    client = connect()
    for call in (
        client.get_collection,
        client.delete_collection,
        client.delete_database,
        client.revoke_key,
    ):
        with pytest.raises(logvec.RequestError):
            call(name)
        with pytest.raises(ValueError, match="non-empty"):
            call("")
    with pytest.raises(logvec.RequestError):
        client.for_database(name).count_collections()
    assert admin.get_collection("notes").count_records() == 3


def test_values_are_exact_or_refused(notes):
    metadata = {
        "large": 2**63 - 1,
        "float": 1.2345e20,
        "text": '"é\u2028:12345678901234567,',
        "list": [0.5, 2],
    }
    notes.update_records(
        ids=["a"], metadatas=[metadata | {"time": FUTURE_TIME, "user": None}]
    )
    [record] = notes.get_records(where={"time": {"$gte": FUTURE_TIME}})
    assert record.metadata == metadata | {"time": FUTURE_TIME.timestamp(), "n": 1}
    for value in (float("nan"), float("inf")):
        with pytest.raises(ValueError, match="JSON"):
            notes.update_records(ids=["a"], metadatas=[{"n": value}])
    for embeddings in ([["x"]], [1.0], [[[1.0]]], ["text"]):
        with pytest.raises(ValueError, match="expected a vector"):
            notes.update_records(ids=["a"], embeddings=embeddings)
    for selector in (
        {"where_document": {"$or": [{"$contains": ""}]}},
        {"where": {"#document": {"$contains": ""}}},
    ):
        with pytest.raises(ValueError, match="non-empty"):
            notes.delete_records(**selector)
    # A misspelled or empty selector must not widen a delete.
    for selector in (
        {"ids": ["a"], "were": {"user": "bob"}},
        {"where": {}},
        {"ids": []},
    ):
        with pytest.raises(logvec.RequestError, match="status=400"):
            notes.delete_records(**selector)
    assert notes.delete_records(where=None) == 0
    assert (notes.count_records(), notes.get_records(ids=["a"])[0].metadata["n"]) == (
        3,
        1,
    )


def test_handle_keeps_its_collection_id(connect, notes):
    client = connect()
    client.delete_collection("notes")
    client.create_collection("notes")
    with pytest.raises(logvec.NotFoundError):
        notes.upsert_records(ids=["a"], embeddings=[[1]])


def test_derived_clients_share_connections_and_issue_times(
    connect, notes, proxy, admin_key
):
    client, first_count = connect(), proxy.connection_count
    del proxy.requests[:]
    for _ in range(3):
        derived = client.for_tenant(client.tenant, admin_key)
        derived.get_collection("notes").delete_records(ids=["a"])
        derived.close()
    routes = [request.target.rpartition("/")[2] for request in proxy.requests]
    assert routes == [
        "notes",
        "issue_time",
        "delete",
        "notes",
        "delete",
        "notes",
        "delete",
    ]
    assert proxy.connection_count == first_count + 1
    assert not any("cookie" in request.headers for request in proxy.requests)


def test_empty_key_sends_no_key(connect, proxy):
    with pytest.raises(logvec.RequestError, match="status=401"):
        connect().for_tenant("other", "").get_tenant()
    assert "x-chroma-token" not in proxy.requests[0].headers


def test_invalid_url_or_key_is_refused_without_quoting_a_secret(connect):
    for options in (
        {"url": "127.0.0.1:8000"},
        {"url": "http://user:secret@127.0.0.1"},
        {"key": "secret\n"},
    ):
        with pytest.raises(ValueError, match="expected a") as caught:
            connect(**options)
        assert "secret" not in str(caught.value)
