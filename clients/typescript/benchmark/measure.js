// Prints the CPU time per call of logvec's and Chroma's JavaScript clients, which alternate in one process.
// LOGVEC_URL and LOGVEC_TOKEN select the cluster. Chroma's client is that of examples/javascript.
import { connectClient, embeddingFunction } from "../../../examples/javascript/common.js";
import { Client } from "../dist/index.js";

const [DIMENSION, ROW_COUNT, CALL_COUNT, RUN_COUNT] = [384, 600, 1000, 3];
const [name, where] = ["client-benchmark", { user: "user-1" }];

function generateColumns(count) {
  const firstIndex = Math.floor(Math.random() * ROW_COUNT);
  const indexes = Array.from({ length: count }, (_, offset) => (firstIndex + offset) % ROW_COUNT);
  return {
    ids: indexes.map((index) => `memory-${index}`),
    embeddings: indexes.map(() => Array.from({ length: DIMENSION }, () => Math.random() - 0.5)),
    documents: indexes.map((index) => `The user mentioned topic ${index}. `.repeat(4)),
    metadatas: indexes.map((index) => ({ user: `user-${index % 5}`, time: Date.now() / 1000 })),
  };
}

async function measureMilliseconds(call) {
  const inputs = Array.from({ length: CALL_COUNT }, () => generateColumns(4));
  const start = process.cpuUsage();
  for (const columns of inputs) await call(columns);
  const { user, system } = process.cpuUsage(start);
  return (user + system) / 1000 / CALL_COUNT;
}

const client = new Client(process.env.LOGVEC_URL, process.env.LOGVEC_TOKEN);
const own = await client.getOrCreateCollection(name);
const chroma = await connectClient().getCollection({ name, embeddingFunction });
await own.upsertRecords(generateColumns(ROW_COUNT));
const calls = {
  query: [
    ({ embeddings }) => own.queryRecords(embeddings[0], { where }),
    ({ embeddings }) => chroma.query({ queryEmbeddings: [embeddings[0]], where }),
  ],
  upsert: [(columns) => own.upsertRecords(columns), (columns) => chroma.upsert(columns)],
};
for (let runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
  for (const [label, [ownCall, chromaCall]] of Object.entries(calls)) {
    const [ownMs, chromaMs] = [await measureMilliseconds(ownCall), await measureMilliseconds(chromaCall)];
    console.log(
      `${label}: logvec ${ownMs.toFixed(2)} ms, chromadb ${chromaMs.toFixed(2)} ms, ratio ${(ownMs / chromaMs).toFixed(2)}`,
    );
  }
  const milliseconds = await measureMilliseconds(() => client.forTenant(String(Math.random()), "key"));
  console.log(`forTenant: ${milliseconds.toFixed(3)} ms`);
}
await client.deleteCollection(name, { permanent: true });
