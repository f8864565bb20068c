# A23: a view kept a history that the log had lost

**Found by** independent tests of the read path and of unconfirmed leads (`view_keeps_lost_history_after_log_rollback.py`, `view_without_fingerprint_serves_lost_records.py`).

**Symptom.** After all log disks returned to a snapshot, a standby counted 32,000 rows instead of 32,900, and returned 100 rows that were deleted after the rollback.
After an upgrade from `49a45f1`, a query node returned a lost record and omitted a later one.

**Cause.** "Cannot tell" was taken for "confirmed" in three places:

- A mark below the known batches passed. The view was discarded only if no newer indexed segment existed, but a table keeps the dead rows of each unchanged segment.
- In a bulk load, the barrier asks for no batches, so it stored the new replica's instance ID without any check.
- A checkpoint of `49a45f1` has no fingerprint, and 0 matched every mark.

**Fix.** The reply says whether the mark was confirmed. A view is discarded if another replica instance than the last one does not confirm it. A follower's unconfirmed reply
is repeated as a quorum read. Without a stored fingerprint, a checksum of the manifest's entries stands for the batch. Treating that case as unconfirmed would have
reloaded every restored collection that is no longer written at each leader change. Only a read changed, so replicas cannot diverge.

**Tests.** `TestViewKeepsNoLostDeletionInAnUnchangedSegment`, `TestOnlyEqualSegmentsConfirmAMarkWhoseBatchIsUnknown`.

**Cost.** A view that is behind the log's history when the leader changes is loaded again, from the disk cache. A leader of `e462288` confirms nothing, so during
an upgrade of servers each of its elections reloads the shard's views on the upgraded ones.

**Pushed batches.** An independent test of this fix showed that a batch that a gateway had pushed before the rollback replaced a later delete at its offset (`pushed_batch_survives_rollback.py`).
A view now drops the batches that arrived before its replica instance first answered, and reads those from the log. `TestPushedBatchOfALostHistoryIsNotApplied` fails without that.

**A script was replaced.** Both scripts passed 3 of 3 runs unchanged with this fix. Since [A24](a24-rolled-back-majority.md), a rollback of all disks stops the shard until the operator accepts the loss.
`view_keeps_lost_history_after_log_rollback.py` requires that the shard serves the loss at once, which the script of A24 forbids, so it now ends in a harness error while it waits for a leader.
The copy in `test/reproductions` adds only the operator's step. It fails on `e462288`, and passes now.
