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

The replica keeps its term, vote and last position, so [the restart rule](../decisions/restart-rule.md) is unaffected. Destroying it after a timeout would break rule 8.

**Tests.** `multiraft` `TestRemovedReplicaDoesNotRetainTheWAL` and `TestGroupWithoutALeaderKeepsItsEntriesAndDoesNotRetainTheWAL` failed before the fix.

**Cost.** One new CBOR field each in the poll answer and in the stored replica state. A follower above 60% of its budget polls its peers every 0.6 s.

**More than 128 MiB.** An independent test of this fix showed that 140 MB without a leader still stopped other shards (`leaderless_replica_retains_wal.py`), because one batch passes through memory.
Such entries were then copied in chunks, with a record kind that recovery ignores until a final record commits the copies. Earlier releases refuse to open a WAL with these two kinds.
`TestEntriesWithoutALeaderAreRelocatedInSeveralChunks` fails if one chunk is the limit, and also cuts the power between two chunks.

## Large backlogs without a leader (B3, B39)

**Found by** an independent test of that change, with `leaderless_replica_retains_wal.py`.

| Share of the budget | Other shards' writes | Cause | Fix (`relocation.go`) |
|---|---|---|---|
| Above a third | 429 until the shard recovered | All originals stayed until the last copy, so the entries had to fit twice | A new record kind moves one entry, so each chunk frees its files |
| Above a sixth | 429 for `--flush-age` | Other shards could fill half of the budget before they were asked to release entries, and copying waited for that release | Their share shrinks with the bytes that stalled replicas hold |

A replica's entries are then no longer sorted by file. The log keeps the indexes at which the order restarts, and a snapshot's pin follows the oldest file of all remaining entries.
At recovery, the remaining originals are the end of the log, the copies supply what precedes them, and a later entry voids the copies from its index on.

**Tests.** `TestLargeBacklogWithoutALeaderStopsNoOtherGroup` failed at 26 and 40% before the fix, and cuts the power during the moves.
`TestRecoveryFindsEveryEntryAfterRandomMovesReplacementsAndDeletions` compares a recovery with the running log after each of 20,000 steps.

**Cost.** While a shard has no leader, the others flush earlier. By calculation, the node copies 1.9 bytes per written byte with a backlog of 40%, and 8.4 with 60%. The limit is 16.

**Rejected.** Letting the copies exceed the budget needs disk space that the operator has not granted. Deleting files from the middle of the WAL frees nothing if shards are interleaved.

**Limit.** The entries still count toward the budget. A backlog that alone approaches the thresholds of admission control slows the other shards.
