// Save, find and delete memories with Chroma's JavaScript client.
//
// LOGVEC_URL and LOGVEC_TOKEN select a cluster. Without them, the example uses the cluster that
// `logvec up` runs in the current directory.
import { readFileSync } from "node:fs";
import { ChromaClient } from "chromadb";

const DIMENSION = 384;

// Returns the counts of hashed words. An application uses a model instead.
function embedText(text) {
  const vector = new Array(DIMENSION).fill(0);
  for (const word of text.toLowerCase().match(/\w+/g) ?? []) {
    vector[[...word].reduce((hash, letter) => (hash * 31 + letter.codePointAt(0)) % DIMENSION, 0)] += 1;
  }
  return vector;
}

const cluster = process.env.LOGVEC_URL
  ? { endpoints: [process.env.LOGVEC_URL], admin_key: process.env.LOGVEC_TOKEN ?? "" }
  : JSON.parse(readFileSync("logvec-data/cluster.json", "utf8"));
const url = new URL(cluster.endpoints[0]);
const ssl = url.protocol === "https:";
const client = new ChromaClient({
  host: url.hostname,
  port: Number(url.port || (ssl ? 443 : 80)),
  ssl,
  headers: { "x-chroma-token": cluster.admin_key },
});

const memories = await client.getOrCreateCollection({
  name: "javascript-example",
  configuration: { hnsw: { space: "cosine" } },
  embeddingFunction: { generate: async (texts) => texts.map(embedText) },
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
