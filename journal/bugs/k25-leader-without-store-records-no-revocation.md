# K25: a leader without the object store recorded no revocation

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Only the system shard's leader got 503 from the store. It stayed the leader, and backups continued. A restore 45 s after a revocation and a suspension accepted both keys, without a warning.

**Cause.** Checkpoints, manifests and the sweep fall back to another node. The list of keys used only the leader's own store client.

**Fix.** Both lists of keys go through `KeyListStore`. After a failure or 1 s without an answer, it sends the same GET or conditional PUT to all replicas of the system shard, and takes the first answer of the store.
It needs no cluster version. The sweep's `callAnyReplica` did not fit, because it asks the leader first and waits 15 s, and a [revocation](k8-rollback-revives-revoked-keys.md) waits for this upload.
A first version returned the 412 of a replica whose PUT had lost against another's, and the test's revocation timed out in 1 of 10 runs. A refused PUT now compares the stored object.

**Test:** `TestRevocationReachesTheStoreThroughAnyReplica`, at versions 22 and 23.

**Cost.** One more RPC method, which nodes of `7af6b8b` refuse. A store that takes over 1 s gets one more request per replica. With such a leader, a revocation takes 2 to 3 s.
