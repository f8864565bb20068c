"""Fixtures, requests and assertions for the tests of what logvec adds to Chroma's API.

conftest.py registers the fixtures. Each test has its own database.
"""

import re
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import chromadb
import httpx
import pytest
from chromadb.config import Settings

Json = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 60
FLUSH_TIMEOUT_SECONDS = 150
WRITE_BATCH_SIZE = 5000
# The --partition-rows of a partitioned server.
PARTITION_ROW_COUNT = 2
SCATTER_PATTERN = re.compile(r"^logvec_query_scatters_total (.+)$", re.MULTILINE)


def generate_name() -> str:
    return f"conformance-{uuid.uuid4().hex}"


def build_metadatas(**values: Any) -> Json:
    """Return metadata with the key "value" for each id in values. None gives a record without metadata."""
    return {
        record_id: None if value is None else {"value": value}
        for record_id, value in values.items()
    }


def format_response(response: httpx.Response) -> str:
    request = response.request
    route = request.url.path.rpartition("/")[2]
    return f"{request.method} {route} {request.content[:200]!r}: status {response.status_code}: {response.text[:300]}"


def parse_response(response: httpx.Response) -> Any:
    assert response.is_success, format_response(response)
    return response.json()


def assert_error(response: httpx.Response, *expected_statuses: int) -> None:
    """Assert a status in expected_statuses and a body that both official clients can parse."""
    assert response.status_code in expected_statuses, format_response(response)
    body = response.json()
    assert body["error"] in chromadb.errors.error_types
    assert isinstance(body["message"], str) and body["message"]


def assert_unknown_name(
    response: httpx.Response, unknown_name: str, valid_name: str
) -> None:
    assert_error(response, 400)
    message = response.json()["message"]
    assert unknown_name in message and valid_name in message, (
        f"expected {unknown_name} and {valid_name} in {message!r}"
    )


def assert_conflict(response: httpx.Response) -> None:
    assert response.status_code == 409, format_response(response)
    assert response.json()["error"] == "ConditionalWriteConflictError"


@dataclass
class Collection:
    http_client: httpx.Client
    path: str
    id: str
    name: str

    def send_request(
        self, route: str, idempotency_key: str | None = None, **body: Any
    ) -> httpx.Response:
        headers = (
            {} if idempotency_key is None else {"Idempotency-Key": idempotency_key}
        )
        return self.http_client.post(f"{self.path}/{route}", json=body, headers=headers)

    def call_route(self, route: str, **body: Any) -> Any:
        """Send a request that must succeed, and return its response body."""
        return parse_response(self.send_request(route, **body))

    def write_metadatas(self, operation: str, metadatas: Json) -> None:
        """Write one record with the embedding [0] for each id in metadatas."""
        entries = list(metadatas.items())
        for start in range(0, len(entries), WRITE_BATCH_SIZE):
            batch = dict(entries[start : start + WRITE_BATCH_SIZE])
            self.call_route(
                operation,
                ids=list(batch),
                embeddings=[[0]] * len(batch),
                metadatas=list(batch.values()),
            )

    def write_documents(self, operation: str, documents: Json) -> None:
        """Write one record for each id in documents, with the embeddings [0], [1], [2] and so on."""
        embeddings = [[index] for index in range(len(documents))]
        self.call_route(
            operation,
            ids=list(documents),
            embeddings=embeddings,
            documents=list(documents.values()),
        )

    def get_ids(self, **body: Any) -> list[str]:
        return list(self.call_route("get", **body)["ids"])

    def get_column(self, column: str, **body: Any) -> Json:
        result = self.call_route("get", include=[column], **body)
        return dict(zip(result["ids"], result[column], strict=True))

    def wait_until_flushed(self) -> None:
        deadline = time.monotonic() + FLUSH_TIMEOUT_SECONDS
        while backlog := parse_response(
            self.http_client.get(f"{self.path}/indexing_status")
        )["num_unindexed_ops"]:
            assert time.monotonic() < deadline, (
                f"num_unindexed_ops is {backlog} after {FLUSH_TIMEOUT_SECONDS} s"
            )
            time.sleep(0.1)


@dataclass
class Database:
    http_client: httpx.Client
    tenant: str
    name: str

    def build_path(self, route: str = "") -> str:
        return f"/tenants/{self.tenant}/databases/{self.name}/{route}".rstrip("/")

    def send_request(self, method: str, route: str = "", **body: Any) -> httpx.Response:
        return self.http_client.request(
            method, self.build_path(route), json=body if method == "POST" else None
        )

    def call_route(self, method: str, route: str = "", **body: Any) -> Any:
        return parse_response(self.send_request(method, route, **body))

    def open_collection(self, description: Json) -> Collection:
        path = self.build_path(f"collections/{description['id']}")
        return Collection(
            self.http_client, path, description["id"], description["name"]
        )

    def get_collection(self, name: str) -> Collection:
        return self.open_collection(self.call_route("GET", f"collections/{name}"))

    def create_collection(
        self, metadatas: Json | None = None, **body: Any
    ) -> Collection:
        collection = self.open_collection(
            self.call_route("POST", "collections", **{"name": generate_name(), **body})
        )
        collection.write_metadatas("add", metadatas or {})
        return collection


def create_database(http_client: httpx.Client, tenant: str, name: str) -> Database:
    parse_response(
        http_client.post(f"/tenants/{tenant}/databases", json={"name": name})
    )
    return Database(http_client, tenant, name)


def split_after_each_add(session: httpx.Client, server: Any) -> None:
    """Make each add of session wait until partitions answer the reads of its collection. Other writes stay in the log."""

    def count_scatters() -> float:
        texts = [session.get(url).text for url in server.metrics_urls]
        return sum(map(float, SCATTER_PATTERN.findall("\n".join(texts))))

    def wait_for_split(response: httpx.Response) -> None:
        path, _, route = str(response.request.url).rpartition("/")
        if route != "add" or not response.is_success:
            return
        response.read()
        Collection(session, path, "", "").wait_until_flushed()
        deadline = time.monotonic() + FLUSH_TIMEOUT_SECONDS
        previous_count = count_scatters()
        while (
            parse_response(session.get(f"{path}/count")) > PARTITION_ROW_COUNT
            and count_scatters() == previous_count
        ):
            assert time.monotonic() < deadline, f"path={path} has not split"
            time.sleep(0.02)

    session.event_hooks["response"].append(wait_for_split)


@pytest.fixture(scope="module")
def http_client(server: Any) -> Iterator[httpx.Client]:
    base_url = f"{server.endpoints[0]}/api/v2"
    with httpx.Client(
        base_url=base_url, headers=server.auth_headers, timeout=REQUEST_TIMEOUT_SECONDS
    ) as client:
        if server.is_partitioned:
            split_after_each_add(client, server)
        yield client


@pytest.fixture
def database(http_client: httpx.Client) -> Iterator[Database]:
    """A new database of the tenant in /auth/identity; a wildcard selects the default tenant."""
    tenant = parse_response(http_client.get("/auth/identity"))["tenant"]
    database = create_database(
        http_client, "default_tenant" if tenant == "*" else tenant, generate_name()
    )
    yield database
    http_client.delete(database.build_path(), headers={"x-logvec-permanent": "true"})


@pytest.fixture
def collection(database: Database) -> Collection:
    return database.create_collection(
        {"a": {"user": "ann"}, "b": {"user": "bob"}, "c": {"user": "bob"}}
    )


@pytest.fixture
def client(server: Any, database: Database) -> Any:
    """The official client, connected to database."""
    client: Any = chromadb.HttpClient(
        host=server.endpoints[0],
        headers=server.auth_headers,
        tenant=database.tenant,
        database=database.name,
        settings=Settings(anonymized_telemetry=False),
    )
    # The client has no timeout and no public setting for one.
    client._server._session.timeout = httpx.Timeout(REQUEST_TIMEOUT_SECONDS)
    if server.is_partitioned:
        split_after_each_add(client._server._session, server)
    return client
