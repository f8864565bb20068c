"""Sends one request through raw HTTP or through the official client, and times it."""

import base64
import http.client
import os
import time
from typing import Any
from urllib.parse import urlsplit

import chromadb
import numpy as np
import orjson
from cases import Body
from chromadb.config import Settings

HEADERS = {
    "x-chroma-token": os.environ.get("LOGVEC_ADMIN_KEY", ""),
    "content-type": "application/json",
}


class RequestError(Exception):
    """A response with an error status."""

    def __init__(self, status: int, reply: bytes, milliseconds: float) -> None:
        super().__init__(f"status={status} reply={reply[:200]!r}")
        self.status, self.reply, self.milliseconds = status, reply, milliseconds


def encode_body(body: Body) -> bytes:
    """Encodes a matrix of embeddings in base64, as the client does, and a list as number arrays."""
    if isinstance(embeddings := body.get("embeddings"), np.ndarray):
        body = body | {
            "embeddings": [base64.b64encode(row).decode() for row in embeddings]
        }
    return orjson.dumps(body, option=orjson.OPT_SERIALIZE_NUMPY)


class HTTPTransport:
    """Times a request from its first byte to the last byte of the response."""

    def __init__(self, endpoint: str, tenant: str, database: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(endpoint).netloc)
        self.databases_path = f"/api/v2/tenants/{tenant}/databases"
        self.collections_path = f"{self.databases_path}/{database}/collections"
        self.collection_path = ""

    def send_bytes(
        self, method: str, path: str, body: bytes | None = None
    ) -> tuple[Any, float]:
        """Returns the decoded reply and the milliseconds."""
        start_time = time.perf_counter()
        try:
            self.connection.request(method, path, body, HEADERS)
        except (BrokenPipeError, ConnectionResetError):
            pass  # The server may have replied and closed the connection during the upload.
        try:
            response = self.connection.getresponse()
            reply = response.read()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            raise
        milliseconds = 1000 * (time.perf_counter() - start_time)
        if response.status >= 300:
            self.connection.close()
            raise RequestError(response.status, reply, milliseconds)
        return orjson.loads(reply or b"null"), milliseconds

    def select_collection(self, name: str) -> None:
        reply, _ = self.send_bytes("GET", f"{self.collections_path}/{name}")
        self.collection_path = f"{self.collections_path}/{reply['id']}"

    def send_request(self, route: str, body: Body | None) -> tuple[Any, float]:
        if body is None:
            return self.send_bytes("GET", f"{self.collection_path}/{route}")
        if route == "list_collections":
            return self.send_bytes(
                "GET", f"{self.collections_path}?limit={body['limit']}"
            )
        if route == "delete_collection":
            return self.send_bytes("DELETE", f"{self.collections_path}/{body['name']}")
        if route == "create_collection":
            return self.send_bytes("POST", self.collections_path, encode_body(body))
        return self.send_bytes(
            "POST", f"{self.collection_path}/{route}", encode_body(body)
        )


class ClientTransport:
    """Times a call of the official client, with its validation, encoding and decoding."""

    def __init__(self, endpoint: str, tenant: str, database: str) -> None:
        address = urlsplit(endpoint)
        self.client = chromadb.HttpClient(
            host=address.hostname or "",
            port=address.port or 8000,
            headers=HEADERS,
            settings=Settings(anonymized_telemetry=False),
            tenant=tenant,
            database=database,
        )

    def select_collection(self, name: str) -> None:
        self.collection = self.client.get_collection(name)

    def send_request(self, route: str, body: Body | None) -> tuple[Any, float]:
        method = getattr(
            self.client if "_collection" in route else self.collection, route
        )
        start_time = time.perf_counter()
        reply = method(**(body or {}))
        return reply, 1000 * (time.perf_counter() - start_time)


Transport = HTTPTransport | ClientTransport
