"""The official Python client against the features that single-node Chroma lacks.

These tests need the admin key, and skip themselves with any other.
"""

import time
import uuid
from typing import NamedTuple
from urllib.parse import urlsplit

import chromadb
import httpx
import pytest
from chromadb import errors
from chromadb.config import Settings

DATABASE = "main"
# A change to a key or a quota reaches every query node within this time.
PROPAGATION_TIMEOUT_SECONDS = 10


class Tenant(NamedTuple):
    name: str
    key_id: str
    key: str


@pytest.fixture(scope="module")
def admin(server):
    with httpx.Client(
        base_url=f"{server.endpoints[0]}/api/v2",
        headers=server.auth_headers,
        timeout=60,
    ) as session:
        if session.get("/auth/identity").json()["user_id"] != "admin":
            pytest.skip("LOGVEC_TOKEN is not the admin key")
        yield session


@pytest.fixture
def tenant(admin):
    name = f"tenant-{uuid.uuid4().hex}"
    admin.post("/tenants", json={"name": name}).raise_for_status()
    admin.post(f"/tenants/{name}/databases", json={"name": DATABASE}).raise_for_status()
    created = admin.post(f"/tenants/{name}/keys").raise_for_status().json()
    yield Tenant(name, created["id"], created["key"])
    admin.delete(f"/tenants/{name}").raise_for_status()


def create_client(server, key, **arguments):
    """Connect to another query node than the admin fixture does."""
    endpoint = urlsplit(server.endpoints[-1])
    return chromadb.CloudClient(
        api_key=key,
        database=DATABASE,
        cloud_host=endpoint.hostname,
        cloud_port=endpoint.port,
        enable_ssl=endpoint.scheme == "https",
        settings=Settings(anonymized_telemetry=False),
        **arguments,
    )


@pytest.fixture
def collection(server, tenant):
    client = create_client(server, tenant.key)
    collection = client.create_collection("notes", embedding_function=None)
    collection.add(ids=["a"], embeddings=[[1.0, 0.0]])
    return collection


def wait_for_error(error_type, send_request):
    deadline = time.monotonic() + PROPAGATION_TIMEOUT_SECONDS
    with pytest.raises(error_type) as raised:
        while time.monotonic() < deadline:
            send_request()
    return raised.value


def test_cloud_client_takes_its_tenant_from_the_key(tenant, collection):
    assert (collection.tenant, collection.count()) == (tenant.name, 1)


def test_read_only_key_reads_but_does_not_write(server, admin, tenant, collection):
    created = admin.post(f"/tenants/{tenant.name}/keys", json={"read_only": True})
    reader = create_client(server, created.json()["key"]).get_or_create_collection(
        collection.name, embedding_function=None
    )
    assert reader.query(query_embeddings=[[1.0, 0.0]])["ids"] == [["a"]]
    with pytest.raises(errors.ChromaAuthError, match="read-only"):
        reader.delete(ids=["a"])


def test_revoked_key_is_refused_by_another_node(admin, tenant, collection):
    admin.delete(f"/tenants/{tenant.name}/keys/{tenant.key_id}").raise_for_status()
    assert wait_for_error(errors.AuthorizationError, collection.count).trace_id


def test_rate_quota_raises_rate_limit_error(admin, tenant, collection):
    quota = {"requests_per_second": 1}
    admin.put(f"/tenants/{tenant.name}/quota", json=quota).raise_for_status()
    error = wait_for_error(errors.RateLimitError, collection.count)
    assert "requests_per_second=1" in str(error)


def test_storage_quota_refuses_writes_but_not_deletes(admin, tenant, collection):
    quota = {"max_stored_bytes": 1}
    admin.put(f"/tenants/{tenant.name}/quota", json=quota).raise_for_status()
    wait_for_error(
        errors.QuotaError,
        lambda: collection.upsert(ids=["a"], embeddings=[[1.0, 0.0]]),
    )
    assert collection.delete(ids=["a"]) == {"deleted": 1}


def test_oversized_request_raises_batch_size_error(collection):
    with pytest.raises(errors.BatchSizeExceededError):
        collection.add(
            ids=["b"], embeddings=[[0.0, 1.0]], documents=["x" * (193 << 20)]
        )
    assert collection.count() == 1


def test_largest_documents_round_trip(collection):
    ids, documents = ["b", "c"], [letter * (16 << 20) for letter in "xy"]
    collection.add(ids=ids, embeddings=[[0.0, 1.0]] * 2, documents=documents)
    assert [hash(text) for text in collection.get(ids=ids)["documents"]] == [
        hash(text) for text in documents
    ]


def test_indexing_status_counts_operations(collection):
    status = collection.get_indexing_status()
    assert status.total_ops == status.num_indexed_ops + status.num_unindexed_ops == 1


def test_schema_selects_the_space(server, tenant):
    schema = chromadb.Schema().create_index(chromadb.VectorIndexConfig(space="ip"))
    collection = create_client(server, tenant.key).create_collection(
        "with-schema", schema=schema, embedding_function=None
    )
    collection.modify(configuration={"hnsw": {"ef_search": 50}})
    collection.add(ids=["a"], embeddings=[[2.0, 0.0]])
    assert collection.query(query_embeddings=[[3.0, 0.0]])["distances"] == [[-5.0]]
