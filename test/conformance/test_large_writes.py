"""The largest writes that the official Python client sends, and records that grow."""

import time
import uuid
from urllib.parse import urlsplit

import chromadb
import httpx
import numpy as np
import pytest
from chromadb import errors
from chromadb.utils.batch_utils import create_batches

MEBIBYTE = 1 << 20
INDEXING_TIMEOUT_SECONDS = 120


@pytest.fixture
def client(server):
    url = urlsplit(server.endpoints[0])
    return chromadb.HttpClient(
        host=url.hostname,
        port=url.port,
        ssl=url.scheme == "https",
        headers=server.auth_headers,
    )


@pytest.fixture
def collection(client):
    created = client.create_collection(f"large-{uuid.uuid4()}", embedding_function=None)
    yield created
    client.delete_collection(created.name)


def test_client_batches_of_4096_dimensions_are_accepted(client, collection):
    row_count = client.get_max_batch_size() + 1
    embeddings = np.random.default_rng(1).random((row_count, 4096), dtype=np.float32)
    for batch in create_batches(
        client,
        ids=[str(index) for index in range(row_count)],
        embeddings=list(embeddings),
        metadatas=[{"node": "m" * 2000}] * row_count,
        documents=["d" * 6000] * row_count,
    ):
        collection.add(*batch)
    assert collection.count() == row_count
    rows = collection.get(ids=["0", str(row_count - 2)], include=["embeddings"])
    stored = np.asarray(rows["embeddings"], dtype=np.float32)
    assert np.array_equal(stored, embeddings[[0, row_count - 2]])


def wait_until_indexed(server, collection):
    url = (
        f"{server.endpoints[0]}/api/v2/tenants/{collection.tenant}/databases"
        f"/{collection.database}/collections/{collection.id}/indexing_status"
    )
    deadline = time.monotonic() + INDEXING_TIMEOUT_SECONDS
    while httpx.get(url, headers=server.auth_headers).json()["num_unindexed_ops"]:
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_merged_metadata_stops_growing_once_indexed(server, collection, request):
    if request.node.callspec.params["server"] != "flush-age-50ms":
        pytest.skip("the default flush age would take a minute")

    def make_metadata(prefix):
        return {f"{prefix}{index}": "v" * MEBIBYTE for index in range(9)}

    collection.add(ids=["a"], embeddings=[[1.0]], metadatas=[make_metadata("x")])
    collection.update(ids=["a"], metadatas=[make_metadata("y")])
    wait_until_indexed(server, collection)

    with pytest.raises(errors.BatchSizeExceededError, match='record "a"'):
        collection.upsert(
            ids=["b", "a"], embeddings=[[2.0], [3.0]], metadatas=[{"k": 1}] * 2
        )
    assert collection.count() == 1
    collection.upsert(ids=["b"], embeddings=[[2.0]], metadatas=[{"k": 1}])
    collection.update(ids=["a"], metadatas=[{"x0": None}])
    collection.update(ids=["a"], metadatas=[dict.fromkeys(make_metadata("y"))])
    collection.update(ids=["a"], metadatas=[{"k": 2}])
    keys = [sorted(metadata) for metadata in collection.get()["metadatas"]]
    assert keys == [["k", *(f"x{index}" for index in range(1, 9))], ["k"]]
