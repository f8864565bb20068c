"""Sends requests that exceed the limits in docs/guide/api.md."""

import argparse
import copy
import http.client
import re
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import orjson
from cases import DIMENSION, Body, make_records, make_vectors
from transports import HTTPTransport, RequestError, encode_body

KIB, MIB = 1 << 10, 1 << 20
LARGE_DOCUMENT_COUNT = 256


def prepare_collection(transport: HTTPTransport) -> None:
    """Adds documents of 1 MiB that just exceed the result limit, and then 10,000 small rows."""
    for key in range(LARGE_DOCUMENT_COUNT):
        transport.send_request(
            "add", make_records(range(key, key + 1)) | {"documents": ["a" * MIB]}
        )
    transport.send_request(
        "add", make_records(range(LARGE_DOCUMENT_COUNT, LARGE_DOCUMENT_COUNT + 10_000))
    )


def iterate_limit_cases() -> Iterator[tuple[str, str, Body]]:
    """Yields the name, route and body of each request, for a collection that prepare_collection has filled."""

    def make_write(**fields: object) -> Body:
        return make_records(range(1)) | fields

    def make_query(vector_count: int, **fields: object) -> Body:
        return {"query_embeddings": make_vectors(vector_count, DIMENSION), **fields}

    many_ids = [str(key) for key in range(100_001)]
    nested: Body = {"a": 1}
    for _ in range(64):
        nested = {"$and": [nested]}
    yield "result of large documents", "get", {"limit": LARGE_DOCUMENT_COUNT}
    yield "body", "add", make_write(documents=["a" * 192 * MIB])
    yield (
        "collection body",
        "create_collection",
        {"name": "abc", "metadata": {"a": "a" * MIB}},
    )
    yield "write", "add", make_records(range(9)) | {"documents": ["a" * 15 * MIB] * 9}
    yield "records", "update", {"ids": many_ids}
    yield "IDs of a get", "get", {"ids": many_ids}
    yield "IDs of a delete", "delete", {"ids": many_ids}
    yield "dimension", "add", make_write(embeddings=make_vectors(1, 16_385))
    yield "ID", "add", make_write(ids=["a" * (4 * KIB + 1)])
    yield "URI", "add", make_write(uris=["a" * (64 * KIB + 1)])
    yield "document", "add", make_write(documents=["a" * (16 * MIB + 1)])
    yield (
        "metadata keys",
        "add",
        make_write(metadatas=[dict.fromkeys(many_ids[:4097], 1)]),
    )
    yield "metadata key", "add", make_write(metadatas=[{"a" * (KIB + 1): 1}])
    yield "metadata value", "add", make_write(metadatas=[{"a": "a" * (MIB + 1)}])
    yield (
        "metadata bytes",
        "add",
        make_write(metadatas=[dict.fromkeys(many_ids[:17], "a" * MIB)]),
    )
    yield "query vectors", "query", make_query(4097)
    yield "result count", "query", make_query(101, n_results=10_000)
    yield "filter levels", "get", {"where": nested}
    yield "filter conditions", "get", {"where": {"$or": [{"a": 1}] * 4097}}
    yield "$in values", "get", {"where": {"a": {"$in": many_ids}}}
    yield "filter bytes", "get", {"where_document": {"$contains": "a" * (8 * MIB + 1)}}
    yield "regex count", "get", {"where_document": {"$or": [{"$regex": "a"}] * 17}}
    yield "regex bytes", "get", {"where_document": {"$regex": "a" * (2 * KIB + 1)}}
    yield "name", "create_collection", {"name": "a" * 513}
    yield "header", "get?" + "a" * 16 * KIB, {}
    yield (
        "result bytes",
        "query",
        make_query(18, n_results=10_000, include=["embeddings"]),
    )


def send_refused_request(
    template: HTTPTransport, path: str, body: bytes
) -> RequestError:
    """Uses a new connection. Status 200 stands for any success, and 0 for a connection error."""
    transport = copy.copy(template)
    transport.connection = http.client.HTTPConnection(
        template.connection.host, template.connection.port
    )
    try:
        return RequestError(200, b"{}", transport.send_bytes("POST", path, body)[1])
    except RequestError as error:
        return error
    except (OSError, http.client.HTTPException) as error:
        return RequestError(0, orjson.dumps({"message": repr(error)}), 0)
    finally:
        transport.connection.close()


def read_resident_mebibytes(pid: int | None) -> int:
    match = pid and re.search(
        r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()
    )
    return int(match[1]) // KIB if match else 0


def check_limits(transport: HTTPTransport, arguments: argparse.Namespace) -> None:
    prepare_collection(transport)
    print(
        "| Limit | Status | ms | Concurrent statuses | Slowest, ms | Peak MiB | Message |\n"
        + "|---" * 7
        + "|"
    )
    for name, route, body in iterate_limit_cases():
        if not re.search(arguments.only, name):
            continue
        path = (
            transport.collections_path
            if route == "create_collection"
            else f"{transport.collection_path}/{route}"
        )
        request = (transport, path, encode_body(body))
        single = send_refused_request(*request)
        with ThreadPoolExecutor(arguments.concurrency) as executor:
            futures = [
                executor.submit(send_refused_request, *request)
                for _ in range(arguments.concurrency)
            ]
            peak_mebibytes = read_resident_mebibytes(arguments.pid)
            while wait(futures, timeout=0.01).not_done:
                peak_mebibytes = max(
                    peak_mebibytes, read_resident_mebibytes(arguments.pid)
                )
        refusals = [future.result() for future in futures]
        print(
            f"| {name} | {single.status} | {single.milliseconds:.1f} | {dict(Counter(refusal.status for refusal in refusals))} "
            f"| {max(refusal.milliseconds for refusal in refusals):.0f} | {peak_mebibytes} | {orjson.loads(single.reply).get('message')} |",
            flush=True,
        )
