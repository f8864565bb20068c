# J15: after an upgrade, a cursor over `#written` skipped records

**Found by** an independent test of searches, by a model.

**Symptom.** After the upgrade from `52382ff` was finalized and the cluster restarted, descending pages omitted 70 of 100 unchanged records, and ascending ones repeated 30.

**Cause.** A segment from before the finalization gives all rows its last offset. A view that had folded those rows from the log kept their true offsets.

**Fix.** From the finalization on, such rows come only from their segments. That has three parts:

- A view that began to load earlier is discarded by the first request that shows write offsets.
- An earlier flush leaves no readable batches in the log.
- A job that was read earlier cannot commit later, so no row's offset changes afterwards. The compactor revokes it, and the shard plans it again.

**Failed attempt.** Discarding the view passed its test and not the reproduction: the test had truncated the log, whereas the new view folded the flushed batches again.

**Tests.** `TestViewFromBeforeTheFinalizationReportsTheWriteOffsetsOfANewView`, `TestJobWithoutWriteOffsetsCannotCommitAfterTheFinalization`.

**Cost.** A query node reads each shard's version once. In an unfinished upgrade from `52382ff` it does so for each new view, and a view that is behind a flush needs the object store. That finalization discards the running jobs.
