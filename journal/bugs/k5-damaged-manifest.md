# K5: a flipped bit in Pebble's MANIFEST discarded an intact WAL

**Found by** an independent test of the replicated log, by a model.

**Symptom.** Two of three stopped nodes had one flipped bit in a MANIFEST record. Both logged `WAL has sequences 248 to 378, but the checkpoint needs 242 to 241`, discarded their state, and the shards ended.

**Cause.** Pebble takes an invalid record for the end of the file, and opens an earlier commit without an error. Recovery blamed the WAL for the mismatch. No scrub read the MANIFEST, so the damage stayed latent until a start, which a power loss makes simultaneous.

**Fix.** If the WAL does not match the store, and `state/node-state` is from a later commit, the damage is the store's. The node keeps its logs and fetches a peer's checkpoint.
The scrub verifies the MANIFEST up to its last sync. After damage it replaces the store in the same way, once each shard has a majority without the node.

**Rejected.** Verifying the MANIFEST at a start. A torn last record after a power loss looks the same, and an earlier commit that the WAL continues is better than a fetch.
A rebuild from memory only appends to the damaged file.

**Tests.** `TestDamagedManifestsCostNoLog` and `TestScrubRepairsADamagedManifest` fail without the fix.

**Cost and limit.** Each scrub reads the MANIFEST. An only replica logs the damage and cannot repair it, so it needs a backup before its next start. Pebble deletes the tables that the earlier commit does not name when it opens the store.
