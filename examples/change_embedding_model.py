"""A collection changes its embedding model while an agent writes and deletes records."""

import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import logvec
from common import connect_client, embed_text

RECORD_COUNT = 300


def embed_with_new_model(text: str) -> list[float]:
    return [float(text.count(digit)) for digit in "0123456789"]


def embed_records(records: list[logvec.Record]) -> list[list[float]]:
    """mem0 stores no document, and has a memory's text under the metadata key "data"."""
    texts = [record.document or record.metadata.get("data") for record in records]
    if None in texts:
        raise ValueError(f"record {records[texts.index(None)].id!r} has no text")
    return [embed_with_new_model(str(text)) for text in texts]


client = connect_client()
old_name, staged_name = "model-example", "model-example-staged"
old_collection = client.create_collection(
    old_name, metadata={"logvec:ttl_seconds": 86400}, embedding_function=None
)
source = logvec.Collection(old_collection)
target = logvec.Collection(
    client.create_collection(
        staged_name, metadata=old_collection.metadata, embedding_function=None
    )
)
expected_documents: dict[str, str] = {}
# The agent holds write_lock during each write, and uses the active collection with its model.
write_lock, is_stopping = threading.Lock(), threading.Event()
active: tuple[logvec.Collection, Callable[[str], list[float]]] = (source, embed_text)
completed_writes = threading.Semaphore(0)


def write_memories(ids: list[str]) -> None:
    collection, embed = active
    documents = [f"memory {random.getrandbits(64)}" for _ in ids]
    collection.upsert_records(
        ids=ids,
        documents=documents,
        embeddings=[embed(document) for document in documents],
        metadatas=[{"topic": random.choice(["tea", None])} for _ in ids],
    )
    expected_documents.update(zip(ids, documents, strict=True))


def run_agent() -> None:
    while not is_stopping.wait(0.001):
        record_id = str(random.randrange(RECORD_COUNT))
        with write_lock:
            if random.random() < 0.4:
                active[0].delete_records(ids=[record_id])
                expected_documents.pop(record_id, None)
            else:
                write_memories([record_id])
        completed_writes.release()


def wait_for_writes(write_count: int) -> None:
    while completed_writes.acquire(blocking=False):
        pass
    for _ in range(write_count):
        if not completed_writes.acquire(timeout=60):
            raise TimeoutError("the agent has completed no write for 60 s")


def copy_changes(cursor: str | None) -> str:
    """Apply pages to target until it equals source, and return the last cursor."""
    while True:
        page = source.copy_changes(target, embed_records, cursor, limit=50)
        cursor = page.next_cursor
        if not page.has_more:
            return cursor


def read_contents(collection: logvec.Collection) -> dict[str, object]:
    return {
        record.id: (record.document, record.metadata)
        for record in collection.get_records()
    }


write_memories([str(index) for index in range(RECORD_COUNT)])
with ThreadPoolExecutor() as executor:
    agent = executor.submit(run_agent)
    try:
        last_cursor = copy_changes(None)
        wait_for_writes(50)
        last_cursor = copy_changes(last_cursor)
        with write_lock:  # Writes pause only for the last changes and the swap.
            copy_changes(last_cursor)
            is_equal = read_contents(source) == read_contents(target)
            print("equal at the swap:", is_equal)
            if not is_equal:
                raise RuntimeError("the target differs from the source")
            source.swap_names(target)
            # A writer that still has the old collection now gets 404, instead of writing where nobody reads.
            client.delete_collection(staged_name)
            active = (target, embed_with_new_model)
        wait_for_writes(20)
    finally:
        is_stopping.set()
    agent.result()

final = (
    logvec.Collection(client.get_collection(old_name))
    .get_changes(include_embeddings=True)
    .records
)
print(
    "documents are current:",
    {record.id: record.document for record in final} == expected_documents,
)
print(
    "embeddings are new:",
    all(
        record.embedding == embed_with_new_model(str(record.document))
        for record in final
    ),
)
client.delete_collection(old_name)
