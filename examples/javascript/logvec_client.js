// Save, recall and delete memories with logvec's own client. LOGVEC_URL and LOGVEC_TOKEN select the cluster.
import { Client } from "logvec";

const client = new Client(process.env.LOGVEC_URL ?? "http://127.0.0.1:8000", process.env.LOGVEC_TOKEN);
const memories = await client.getOrCreateCollection("logvec-javascript-example", { space: "cosine" });
const expiryTime = new Date(Date.now() + 30 * 86_400_000);
await memories.upsertRecords({
  ids: ["printer", "drink", "commute"],
  documents: ["The printer shows error E4012", "Ann drinks green tea", "Bob cycles to work"],
  // An application computes these with a model.
  embeddings: [[1, 0, 0], [0, 1, 0], [0, 0, 1]],
  metadatas: ["ann", "ann", "bob"].map((user) => ({ user, "logvec:expires_at": expiryTime })),
});
const found = await memories.searchRecords({ where: { user: "ann" }, vector: [0, 1, 0], text: "E4012" });
console.log("found:", found.map((memory) => memory.id).join());

await memories.deleteRecords({ where: { user: "ann" } });
console.log("after delete:", await memories.countRecords());
await client.deleteCollection(memories.name);
