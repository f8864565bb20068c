"""Print the CPU time per call of logvec's and Chroma's Python clients, which alternate in one process.

LOGVEC_URL and LOGVEC_TOKEN select the cluster. Each call has new vectors, as lists of floats.
"""

import asyncio
import inspect
import os
import random
import time
from collections.abc import Callable
from typing import Any

import chromadb
import logvec
from chromadb.config import Settings

DIMENSION, ROW_COUNT, CALL_COUNT, RUN_COUNT = 384, 600, 300, 3
NAME = "client-benchmark"
WHERE: Any = {"user": "user-1"}


def generate_columns(count: int) -> dict[str, Any]:
    indexes = random.sample(range(ROW_COUNT), count)
    return {
        "ids": [f"memory-{index}" for index in indexes],
        "embeddings": [[random.gauss() for _ in range(DIMENSION)] for _ in indexes],
        "documents": [f"The user mentioned topic {index}. " * 4 for index in indexes],
        "metadatas": [
            {"user": f"user-{index % 5}", "time": time.time()} for index in indexes
        ],
    }


async def measure_milliseconds(call: Callable[[dict[str, Any]], Any]) -> float:
    inputs = [generate_columns(4) for _ in range(CALL_COUNT)]
    start = time.process_time()
    for columns in inputs:
        if inspect.isawaitable(result := call(columns)):
            await result
    return (time.process_time() - start) * 1000 / CALL_COUNT


async def compare_collections(label: str, own: Any, chroma: Any) -> None:
    calls: dict[str, list[Callable[[dict[str, Any]], Any]]] = {
        "query": [
            lambda columns: own.query_records(columns["embeddings"][0], where=WHERE),
            lambda columns: chroma.query(columns["embeddings"][:1], where=WHERE),
        ],
        "upsert": [
            lambda columns: own.upsert_records(**columns),
            lambda columns: chroma.upsert(**columns),
        ],
    }
    for name, pair in calls.items():
        own_ms, chroma_ms = [await measure_milliseconds(call) for call in pair]
        print(
            f"{label} {name}: logvec {own_ms:.2f} ms, chromadb {chroma_ms:.2f} ms, ratio {own_ms / chroma_ms:.2f}"
        )


async def run_benchmark(url: str, key: str) -> None:
    options: Any = {"host": url, "headers": {"x-chroma-token": key}}
    chroma = chromadb.HttpClient(
        **options, settings=Settings(anonymized_telemetry=False)
    )
    async_chroma = await chromadb.AsyncHttpClient(
        **options, settings=Settings(anonymized_telemetry=False)
    )
    client = logvec.Client(url, key)
    async with logvec.AsyncClient(url, key) as async_client:
        own = client.get_or_create_collection(NAME)
        own.upsert_records(**generate_columns(ROW_COUNT))
        for _ in range(RUN_COUNT):
            await compare_collections(
                "blocking", own, chroma.get_collection(NAME, embedding_function=None)
            )
            await compare_collections(
                "asyncio",
                await async_client.get_collection(NAME),
                await async_chroma.get_collection(NAME, embedding_function=None),
            )
            milliseconds = await measure_milliseconds(
                lambda _: client.for_tenant(str(random.random()), key)
            )
            print(f"for_tenant: {milliseconds:.3f} ms")
    client.delete_collection(NAME, permanent=True)


if __name__ == "__main__":
    asyncio.run(run_benchmark(os.environ["LOGVEC_URL"], os.environ["LOGVEC_TOKEN"]))
