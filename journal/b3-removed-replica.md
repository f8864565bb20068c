# B3: a removed replica retained the whole WAL

**Found by** an independent test of the replicated log, with `removed_replica_retains_whole_wal.py`.

**Symptom.** One node failed during a move. Two healthy nodes reached 88 to 97% of their WAL budget, and every collection got 429.

**Cause.** A removed replica stays until every voter has stored its removal. It applies nothing meanwhile, so its oldest entry retained all later files, of all shards.
So did a replica without a leader, an unconfirmed or diverged one, and one that waits for a snapshot.

**Fix** (`stalled_replica.go`), once such a replica holds more than half of the budget:

1. Poll answers and snapshot headers carry the retained index of a stored checkpoint, and the replica raises its own to that. The release is committed, so no leader will need
   those entries. Until the replica has applied as far as that checkpoint, it is the source of no snapshot or backup.
2. What it still needs is written to the end of the WAL again. Usually that is a few entries that it does not know to be committed. They share one batch,
   because at recovery the first copy replaces all originals, and the originals stay until the copy is synced.

The replica keeps its term, vote and last position, so [the restart rule](restart-rule.md) is unaffected. Destroying it after a timeout would break rule 8.

**Tests.** `multiraft` `TestRemovedReplicaDoesNotRetainTheWAL` and `TestGroupWithoutALeaderKeepsItsEntriesAndDoesNotRetainTheWAL` failed before the fix.

**Cost.** One new CBOR field each in the poll answer and in the stored replica state. A follower above 60% of its budget polls its peers every 0.6 s.

**More than 128 MiB.** An independent test of this fix showed that 140 MB without a leader still stopped other shards (`leaderless_replica_retains_wal.py`), because one batch passes through memory.
Such entries are now copied in chunks, with a record kind that recovery ignores until a final record commits the copies. Earlier releases refuse to open a WAL with these two kinds.
`TestEntriesWithoutALeaderAreRelocatedInSeveralChunks` fails if one chunk is the limit, and also cuts the power between two chunks.

**Limit.** The copies must fit the budget and free twice their size. Replicas without a leader that hold more than about a third of the budget retain the WAL until their shards recover.
