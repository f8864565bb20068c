// Combine vector and keyword search with Chroma's JavaScript client.
import { K, Knn, Rrf, Schema, Search, SparseVectorIndexConfig } from "chromadb";
import { connectClient, embeddingFunction } from "./common.js";

const client = connectClient();
const memories = await client.getOrCreateCollection({
  name: "javascript-hybrid-example",
  // Only sparse vectors need a schema. $bm25 works on every collection.
  schema: new Schema().createIndex(new SparseVectorIndexConfig(), "terms"),
  embeddingFunction,
});
await memories.upsert({
  ids: ["printer", "drink", "commute"],
  documents: ["The printer shows error E4012", "Ann drinks green tea", "Ann cycles to work"],
  metadatas: [1, 2, 3].map((index) => ({ user: "ann", terms: { indices: [index], values: [0.5] } })),
});

const options = { default: 1000, limit: 1 };
const similar = Knn({ query: "green tea", returnRank: true, ...options });
const keywords = { $bm25: { query: "e4012", return_rank: true, ...options } };
const hybrid = new Search().where(K("user").eq("ann")).rank(Rrf({ ranks: [similar, keywords] })).limit(5);
console.log("hybrid:", (await memories.search(hybrid)).ids[0].join());

const sparse = new Search().rank(Knn({ query: { indices: [3], values: [1] }, key: "terms" })).select(K.SCORE);
const [[row]] = (await memories.search(sparse)).rows();
console.log("sparse:", row.id, row.score);
await client.deleteCollection({ name: memories.name });
