"""Two agents update one memory at the same time, and no update is lost."""

from concurrent.futures import ThreadPoolExecutor

import logvec
from common import connect_client, embed_text

ROUND_COUNT = 20

client = connect_client()
collection = client.get_or_create_collection(
    "two-agents-example", embedding_function=None
)
memories = logvec.Collection(collection)
memories.upsert_records(
    ids=["ann"], embeddings=[embed_text("likes")], documents=["likes"]
)


def append_word(word: str) -> None:
    """Rewrite the document, unless another agent has written the record since the read."""
    while True:
        [memory] = memories.get_records(ids=["ann"])
        document = f"{memory.document} {word}"
        try:
            return memories.update_records(
                ids=["ann"],
                embeddings=[embed_text(document)],
                documents=[document],
                if_versions=[memory.version],
            )
        except logvec.ConflictError:
            continue


def add_note(transaction: logvec.Transaction) -> None:
    """Add a record and count it in another one, atomically."""
    [memory] = transaction.get_records(ids=["ann"])
    note_count = memory.metadata.get("note_count", 0) + 1
    transaction.add_records(
        ids=[f"note-{note_count}"],
        embeddings=[embed_text("note")],
        metadatas=[{"kind": "note"}],
    )
    transaction.update_records(ids=["ann"], metadatas=[{"note_count": note_count}])


def run_agent(word: str) -> None:
    for _ in range(ROUND_COUNT):
        memories.patch_records(ids=["ann"], increment={"recall_count": 1})
        append_word(word)
        memories.run_transaction(add_note)


with ThreadPoolExecutor() as executor:
    list(executor.map(run_agent, ["tea", "cycling"]))
[final] = memories.get_records(ids=["ann"])
words = str(final.document).split()
print("recalls:", final.metadata["recall_count"])
print("words:", words.count("tea"), words.count("cycling"))
print(
    "notes:",
    final.metadata["note_count"],
    memories.count_records(where={"kind": "note"}),
)
client.delete_collection(collection.name)
