// The connection and the embedder that the JavaScript examples share.
//
// LOGVEC_URL and LOGVEC_TOKEN select a cluster. Without them, the examples use the cluster that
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

export const embeddingFunction = { generate: async (texts) => texts.map(embedText) };

export function connectClient() {
  const cluster = process.env.LOGVEC_URL
    ? { endpoints: [process.env.LOGVEC_URL], admin_key: process.env.LOGVEC_TOKEN ?? "" }
    : JSON.parse(readFileSync("logvec-data/cluster.json", "utf8"));
  const url = new URL(cluster.endpoints[0]);
  const ssl = url.protocol === "https:";
  return new ChromaClient({
    host: url.hostname,
    port: Number(url.port || (ssl ? 443 : 80)),
    ssl,
    headers: { "x-chroma-token": cluster.admin_key },
  });
}
