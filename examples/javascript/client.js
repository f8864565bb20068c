// Save, find and delete memories with Chroma's JavaScript client.
import { connectClient, embeddingFunction } from "./common.js";

const client = connectClient();
const memories = await client.getOrCreateCollection({
  name: "javascript-example",
  configuration: { hnsw: { space: "cosine" } },
  embeddingFunction,
});
await memories.upsert({
  ids: ["ann-drink", "ann-commute", "bob-drink"],
  documents: ["Ann drinks green tea", "Ann cycles to work", "Bob drinks black coffee"],
  metadatas: [{ user: "ann" }, { user: "ann" }, { user: "bob" }],
});
const result = await memories.query({ queryTexts: ["who drinks what"], nResults: 1, where: { user: "ann" } });
console.log("found:", result.documents[0][0]);

await memories.delete({ where: { user: "ann" } });
console.log("after delete:", (await memories.get()).ids.join());
await client.deleteCollection({ name: memories.name });
