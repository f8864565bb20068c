"""Combine vector and keyword search, and page through a user's latest memories."""

import logvec
import numpy as np
from chromadb import K, Knn, Rrf, Search
from common import connect_client, embed_text

client = connect_client()
memories = client.get_or_create_collection("hybrid-example", embedding_function=None)
documents = {
    "printer": "The printer shows error E4012",
    "drink": "Ann drinks green tea",
    "commute": "Ann cycles to work",
}
memories.upsert(
    ids=list(documents),
    documents=list(documents.values()),
    embeddings=np.array([embed_text(text) for text in documents.values()]),
    metadatas=[
        {"user": "ann", "created_at": 1_800_000_000 + index} for index in range(3)
    ],
)

# Chroma's client has no node for logvec's keyword search.
keywords = logvec.Bm25("e4012", return_rank=True, default=1000).to_chromadb()
print("keyword:", memories.search(Search().rank(keywords))["ids"])

similar = Knn(query=embed_text("green tea"), limit=1, return_rank=True, default=1000)
hybrid = Search().where(K("user") == "ann").rank(Rrf([similar, keywords])).limit(5)
print("hybrid:", memories.search(hybrid.select(K.DOCUMENT))["documents"])

# Chroma's client has no parameters for an order or a cursor.
order_by = [{"key": "created_at", "direction": "desc"}]
cursor: str | None = ""
while cursor is not None:
    page = logvec.Collection(memories).get_page(
        order_by, 2, cursor, where={"user": "ann"}
    )
    print("latest:", [record.id for record in page.records])
    cursor = page.next_cursor

client.delete_collection(memories.name)
