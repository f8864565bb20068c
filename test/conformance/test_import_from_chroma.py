"""`logvec import --from-chroma`, from Chroma's own server."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import chromadb
import numpy as np
import pytest
from chromadb.config import Settings
from conftest import DEFAULT_BINARY, START_TIMEOUT_SECONDS

ALL_COLUMNS = ["embeddings", "documents", "uris", "metadatas"]


@pytest.fixture
def chroma_url(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [Path(sys.executable).with_name("chroma"), "run", "--path", tmp_path]
    command += ["--host", "127.0.0.1", "--port", str(port)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not is_listening(port):
                assert process.poll() is None and time.monotonic() < deadline
                time.sleep(0.1)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def describe_collections(client):
    """Use repr for metadata, which distinguishes 1 from 1.0."""
    described = {}
    for collection in client.list_collections():
        page = collection.get(include=ALL_COLUMNS)
        columns = [page["ids"], *(page[name] for name in ALL_COLUMNS)]
        records = {
            record_id: (
                np.float32(vector).tobytes(),
                document,
                uri,
                repr(sorted((metadata or {}).items())),
            )
            for record_id, vector, document, uri, metadata in zip(*columns, strict=True)
        }
        configuration = collection.configuration_json
        described[collection.name] = (
            repr(sorted((collection.metadata or {}).items())),
            configuration["hnsw"],
            configuration["embedding_function"],
            records,
        )
    return described


def test_copy_resumes_and_catches_up(server, client, chroma_url):
    def run_import(*flags):
        command = [os.environ.get("LOGVEC_BINARY", DEFAULT_BINARY), "import", *flags]
        command += ["--from-chroma", chroma_url, "--endpoints", server.endpoints[0]]
        command += ["--tenant", client.tenant, "--database", client.database]
        environment = {"LOGVEC_KEY": server.auth_headers.get("x-chroma-token", "")}
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, check=False
        )
        return result.returncode, result.stdout + result.stderr

    def assert_import(expected_text, *flags):
        exit_code, output = run_import(*flags)
        assert exit_code == 0 and expected_text in output, output
        assert describe_collections(client) == describe_collections(source)

    source = chromadb.HttpClient(
        host=chroma_url, settings=Settings(anonymized_telemetry=False)
    )
    source.create_collection("empty", configuration={"hnsw": {"space": "cosine"}})
    notes = source.create_collection(
        "notes", metadata={"hnsw:space": "ip", "hnsw:M": 20, "ratio": 1.0}
    )
    ids = [f"note-{index}" for index in range(1200)]
    notes.add(
        ids=ids,
        embeddings=np.random.default_rng(1).normal(size=(len(ids), 4)),
        documents=ids,
        metadatas=[{"int": 1, "float": 1.0, "tags": ["é"]}] * len(ids),
    )
    source.create_collection("links").add(
        ids=["a"], embeddings=[[1.0]], uris=["s3://a"]
    )
    assert_import('"notes": wrote 1200, deleted 0; 1200 records are equal')

    client.get_collection("notes").delete(ids=ids[1100:])
    exit_code, output = run_import()
    assert exit_code == 1 and "set --merge" in output, output
    assert client.get_collection("notes").count() == 1100
    assert_import('"notes": wrote 100, deleted 0;', "--merge")

    notes.update(ids=ids[:1], metadatas=[{"tags": None}])
    notes.delete(ids=ids[1:3])
    before = describe_collections(client)
    exit_code, output = run_import()
    assert exit_code == 1 and "set --merge" in output, output
    assert describe_collections(client) == before
    exit_code, output = run_import("--merge")
    assert exit_code == 1 and "set --delete-missing" in output, output
    assert '"notes": wrote 1, deleted 0;' in output, output
    assert_import('"notes": wrote 0, deleted 2;', "--delete-missing")

    # A repetition restores neither a deleted collection nor the records of a recreated one.
    for is_recreated in (False, True):
        if is_recreated:
            client.create_collection("links")
        else:
            client.delete_collection("links")
        before = describe_collections(client)
        exit_code, output = run_import()
        assert exit_code == 1 and "set --collection" in output, output
        assert "1 of 3 collections are incomplete" in output, output
        assert describe_collections(client) == before
    assert_import('"links": wrote 1, deleted 0;', "--collection", "links")
    client.delete_collection("links")
    assert_import('"links": wrote 1, deleted 0;', "--merge")
