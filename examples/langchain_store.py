"""Use logvec as a LangChain vector store."""

from chromadb import K, Knn, Search
from common import connect_client, embed_text
from langchain_chroma import Chroma
from langchain_embeddings import HashedEmbeddings

store = Chroma(
    client=connect_client(),
    collection_name="langchain-example",
    embedding_function=HashedEmbeddings(),
    collection_configuration={"hnsw": {"space": "cosine"}},
)
store.add_texts(
    ["Ann drinks green tea", "Ann cycles to work", "Bob drinks black coffee"],
    metadatas=[{"user": "ann"}, {"user": "ann"}, {"user": "bob"}],
    ids=["ann-drink", "ann-commute", "bob-drink"],
)

[(document, score)] = store.similarity_search_with_relevance_scores(
    "who drinks green tea", k=1, filter={"user": "ann"}
)
print(f"found: {document.page_content} ({score:.2f})")

retriever = store.as_retriever(search_type="mmr", search_kwargs={"k": 2, "fetch_k": 3})
print("diverse:", [document.id for document in retriever.invoke("Ann drinks tea")])

search = Search().rank(Knn(query=embed_text("black coffee"))).limit(1)
[document] = store.hybrid_search(search.select(K.DOCUMENT, K.METADATA))
print("searched:", document.page_content)

store.delete(["ann-drink", "ann-commute"])
print("after delete:", store.get()["ids"])
store.delete_collection()
