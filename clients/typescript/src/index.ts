// The client of logvec. docs/guide/clients.md describes it.
export { Client } from "./client.js";
export { CollectionClient } from "./collection.js";
export * from "./errors.js";
export { Bm25, Key, Knn, Rank, type RetrieverOptions } from "./ranks.js";
export type { Transaction } from "./transaction.js";
export type * from "./types.js";
