"""The examples' embedder as a LangChain model, which mem0 accepts too."""

from common import embed_text
from langchain_core.embeddings import Embeddings


class HashedEmbeddings(Embeddings):
    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return [embed_text(text) for text in texts]

    def embed_query(self, text: str) -> list[float]:
        return embed_text(text)
