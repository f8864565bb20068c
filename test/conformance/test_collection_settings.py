"""Collection settings, as the Python client sends them with its default embedding function."""

import contextlib
import uuid

import chromadb
import pytest
from chromadb import Schema, VectorIndexConfig
from chromadb.api.types import Cmek
from chromadb.config import Settings
from chromadb.errors import InvalidArgumentError, NotFoundError

COSINE_METADATA = {"hnsw:space": "cosine"}
KEY_NAME = "projects/p/locations/l/keyRings/r/cryptoKeys/k"


@pytest.fixture
def create_collection(server):
    client = chromadb.HttpClient(
        host=server.endpoints[0],
        headers=server.auth_headers,
        settings=Settings(anonymized_telemetry=False),
    )
    name = f"settings-{uuid.uuid4().hex}"
    yield lambda **arguments: client.create_collection(name, **arguments)
    with contextlib.suppress(NotFoundError):
        client.delete_collection(name)


def assert_space(collection, expected_space):
    assert collection.configuration["hnsw"]["space"] == expected_space
    collection.add(ids=["a"], embeddings=[[3.0, 0.0]])
    [[distance]] = collection.query(query_embeddings=[[0.0, 4.0]])["distances"]
    assert distance == pytest.approx({"l2": 25.0, "cosine": 1.0}[expected_space])


@pytest.mark.parametrize(
    "ef_search", [100, pytest.param(10, marks=pytest.mark.differs_from_chroma)]
)
def test_tuning_keeps_the_space_of_the_metadata(create_collection, ef_search):
    collection = create_collection(
        metadata=COSINE_METADATA, configuration={"hnsw": {"ef_search": ef_search}}
    )
    assert_space(collection, "cosine")


def test_default_schema_is_accepted(create_collection):
    assert_space(create_collection(schema=Schema()), "l2")


def test_schema_sets_the_space(create_collection):
    schema = Schema().create_index(config=VectorIndexConfig(space="cosine"))
    assert_space(create_collection(schema=schema), "cosine")


def test_default_schema_keeps_the_space_of_the_metadata(create_collection):
    assert_space(create_collection(schema=Schema(), metadata=COSINE_METADATA), "cosine")


@pytest.mark.differs_from_chroma
def test_encryption_key_is_refused(create_collection):
    schema = Schema().set_cmek(Cmek.gcp(KEY_NAME))
    with pytest.raises(InvalidArgumentError, match="encryption keys"):
        create_collection(schema=schema, embedding_function=None)
