# K16: a resumed restore skipped records that a rollback had removed

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After an interrupted restore and an accepted loss of a data shard, the repetition exited with 0, and three collections had 2,026 of 3,000 records.

**Cause.** The count of copied records is in the catalog, and the records are in a data shard. Nothing compared them. A run that continued through the loss left a gap too.

**Fix.** The progress also has the end offset of the last append, and a digest of the shard's history key. Both are compared with the shard when a run resumes and before the fork,
and the offset also after each append and after the fork. On a mismatch the staging collection is deleted, because filling a gap would change the insertion order.
A tenant's restore then copies it again. A collection's restore fails and asks for a repetition, because a second staging collection without a fence is [K17](k17-paused-restore-recreates-collection.md).

**Rejected.** Comparing row counts needs a query node, and the count falls as records expire. Offsets alone can be raised again by expiries or by another run, so they only cover the rollbacks that start no history.

**What remains.** While a leader runs `7af6b8b`, only the offsets are compared. See [K42](k42-finalization-fails-tenant-restore.md).

**Tests.** `TestResumedRestoreTrustsNoProgressBeyondTheLog`, `TestRestoreCopiesAgainAfterALossDuringItsRun`.

**Cost.** Three reads per collection. Any accepted loss restarts the unfinished collections.
