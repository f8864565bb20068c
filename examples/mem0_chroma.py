"""Keep mem0's memories in logvec, with its provider chroma."""

import os

# mem0 reads this when it is imported.
os.environ["MEM0_TELEMETRY"] = "false"

from common import connect_client
from langchain_core.language_models import FakeListChatModel
from langchain_embeddings import HashedEmbeddings
from mem0 import Memory

client = connect_client()
memory = Memory.from_config(
    {
        "vector_store": {
            "provider": "chroma",
            # Beside a client, mem0 requires a path but does not use it. With "host"
            # and "port" instead, it takes the key from the environment: see README.md.
            "config": {
                "client": client,
                "collection_name": "mem0-example",
                "path": ".",
            },
        },
        "embedder": {"provider": "langchain", "config": {"model": HashedEmbeddings()}},
        # With infer=False, mem0 stores the text as it is and never calls this model.
        "llm": {
            "provider": "langchain",
            "config": {"model": FakeListChatModel(responses=[])},
        },
        "history_db_path": ":memory:",
    }
)
memory.add("Ann drinks green tea", user_id="ann", infer=False)
memory.add("Ann cycles to work", user_id="ann", infer=False)
memory.add("Bob drinks black coffee", user_id="bob", infer=False)

[match] = memory.search("who drinks what", filters={"user_id": "ann"}, top_k=1)[
    "results"
]
print("found:", match["memory"])

memory.update(match["id"], "Ann drinks water")
print("after update:", memory.get(match["id"])["memory"])

memory.delete_all(user_id="ann")
for user in ["ann", "bob"]:
    remaining = memory.get_all(filters={"user_id": user})["results"]
    print(f"after delete, {user}:", [entry["memory"] for entry in remaining])
client.delete_collection("mem0-example")
