"""Save, recall and delete memories with logvec's own client."""

from datetime import UTC, datetime, timedelta

import logvec
from common import embed_text, get_url_and_key

documents = {
    "printer": "The printer shows error E4012",
    "drink": "Ann drinks green tea",
    "commute": "Bob cycles to work",
}
expiry_time = datetime.now(UTC) + timedelta(days=30)

with logvec.Client(*get_url_and_key()) as client:
    memories = client.get_or_create_collection("logvec-example", space="cosine")
    memories.upsert_records(
        ids=list(documents),
        documents=list(documents.values()),
        embeddings=[embed_text(text) for text in documents.values()],
        metadatas=[
            {"user": user, "logvec:expires_at": expiry_time}
            for user in ("ann", "ann", "bob")
        ],
    )
    found = memories.search_records(
        where={"user": "ann"}, vector=embed_text("green tea"), text="E4012"
    )
    print("found:", [memory.document for memory in found])

    memories.patch_records(ids=[found[0].id], increment={"recalls": 1})
    [memory] = memories.get_records(ids=[found[0].id])
    print("recalls:", memory.metadata["recalls"])

    memories.delete_records(where={"user": "ann"})
    print("after delete:", memories.count_records())
    client.delete_collection(memories.name)
