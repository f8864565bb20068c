"""Save, find, change and delete memories with Chroma's Python client."""

import numpy as np
from common import connect_client, embed_text

client = connect_client()
memories = client.get_or_create_collection(
    "python-example",
    configuration={"hnsw": {"space": "cosine"}},
    embedding_function=None,
)


def embed_texts(*texts: str) -> np.ndarray:
    return np.array([embed_text(text) for text in texts], dtype=np.float32)


def find_memory(question: str, user: str) -> list[list[str]] | None:
    result = memories.query(embed_texts(question), n_results=1, where={"user": user})
    return result["documents"]


documents = ["Ann drinks green tea", "Ann cycles to work", "Bob drinks black coffee"]
memories.upsert(
    ids=["ann-drink", "ann-commute", "bob-drink"],
    embeddings=embed_texts(*documents),
    documents=documents,
    metadatas=[{"user": "ann"}, {"user": "ann"}, {"user": "bob"}],
)
print("found:", find_memory("who drinks what", "ann"))

correction = "Ann drinks water"
memories.update("ann-drink", embed_texts(correction), documents=correction)
print("after update:", find_memory("who drinks what", "ann"))

memories.delete(where={"user": "ann"})
print("after delete:", memories.get()["ids"])
client.delete_collection(memories.name)
