"""Keep mem0's memories in logvec."""

import os

# mem0 reads this when it is imported.
os.environ["MEM0_TELEMETRY"] = "false"

import logvec.mem0
from common import get_url_and_key
from langchain_core.language_models import FakeListChatModel
from langchain_embeddings import HashedEmbeddings
from mem0 import Memory

client = logvec.Client(*get_url_and_key())
memory = Memory.from_config(
    {
        "vector_store": {
            # The import of logvec.mem0 has added this provider.
            "provider": "logvec",
            "config": {"client": client, "collection_name": "mem0-example"},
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
