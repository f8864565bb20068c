# K44: the reconciliation aborted a waiting undelete, which lost the tenant's keys

**Found by** an independent test of tenants and rollbacks, by a model.

**Symptom.** After an accepted loss, the first read of `api-keys/revoked` took 6 s. An undelete with `restore_keys` in that time got 504 and was aborted. Its repetition got 200, but the key had 401.

**Cause.** The undelete was committed first, and then waited for the reconciliation. Each attempt of that aborts all committed undeletes and removes the keys of their bin entries.
One that preceded the first attempt was always affected. Since [the reconciliation waits for the list](k8-rollback-revives-revoked-keys.md), there are more attempts.

**Fix.** An undelete waits for the reconciliation before its commit, as those of databases and collections do. At its deadline it gets 503, and has changed nothing.
Aborting only once per history would have left the undeletes that precede the first attempt.

**Test.** `TestUndeleteThatWaitsForTheReconciliationKeepsTheKeys` fails without the fix.

**Cost.** Two more reads for each undelete, and after an accepted loss one more for each data shard. While the tenant's catalog is unavailable, an undelete gets 503 instead of continuing in the background.

## An aborted undelete still lost its keys

**Found by** an independent test of that fix, by a model.

**Symptom.** The leader of the tenant's catalog had not learned of the new history, so the undelete did not wait. It was aborted, and its repetition restored no keys.

**Cause.** The abort removed the keys of the bin entry, because a lost period may have finished the undelete and revoked them. The list of revocations has made that unnecessary.

**Fix.** From `RecoveryEvidence`, the abort of an unfinished undelete keeps the keys. The entry then equals that of a copy from before the undelete, and the list removes its revoked keys.
That also covers an undelete that was running at the loss. The keys still go if the undelete has finished, because its successor has them, or if it started below `StateValidation`, which lists no complete revocations.

**Rejected, by reading.** Asking the system shard for the history too only shortens the interval, because its leader can be as late as the catalog's.

**Tests.** `TestUndeleteKeepsItsKeysBeforeTheCatalogLearnsOfALoss` was the expected failure. `TestAbortedUndeleteKeepsOnlyItsUnrevokedKeys` shows the loss at version 23, and at 24 that a revoked key stays revoked.
Neither was run on real processes.

**Cost.** None. An undelete counts as running at the loss until that leader has learned of it, so it can still get 504 and need a repetition.
