"""Use logvec as a LlamaIndex vector store."""

from common import connect_client, embed_text
from llama_index.core import Document, VectorStoreIndex
from llama_index.core.embeddings import BaseEmbedding
from llama_index.core.node_parser import SentenceSplitter
from llama_index.core.vector_stores import MetadataFilter, MetadataFilters
from llama_index.vector_stores.chroma import ChromaVectorStore


class HashedEmbedding(BaseEmbedding):
    def _get_text_embedding(self, text: str) -> list[float]:
        return embed_text(text)

    def _get_query_embedding(self, query: str) -> list[float]:
        return embed_text(query)

    async def _aget_query_embedding(self, query: str) -> list[float]:
        return embed_text(query)


client = connect_client()
collection = client.get_or_create_collection(
    "llamaindex-example", embedding_function=None
)
index = VectorStoreIndex.from_vector_store(
    ChromaVectorStore(chroma_collection=collection),
    embed_model=HashedEmbedding(),
    transformations=[SentenceSplitter(tokenizer=str.split)],
)
for document_id, user, text in [
    ("ann-drink", "ann", "Ann drinks green tea"),
    ("ann-commute", "ann", "Ann cycles to work"),
    ("bob-drink", "bob", "Bob drinks black coffee"),
]:
    index.insert(Document(id_=document_id, text=text, metadata={"user": user}))

retriever = index.as_retriever(
    similarity_top_k=1,
    filters=MetadataFilters(filters=[MetadataFilter(key="user", value="ann")]),
)
print("found:", [node.text for node in retriever.retrieve("who drinks what")])

index.delete_ref_doc("ann-drink")
print("after delete:", [node.text for node in retriever.retrieve("who drinks what")])
client.delete_collection(collection.name)
