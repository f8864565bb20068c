# K44: the reconciliation aborted a waiting undelete, which lost the tenant's keys

**Found by** an independent test of tenants and rollbacks, by a model.

**Symptom.** After an accepted loss, the first read of `api-keys/revoked` took 6 s. An undelete with `restore_keys` in that time got 504 and was aborted. Its repetition got 200, but the key had 401.

**Cause.** The undelete was committed first, and then waited for the reconciliation. Each attempt of that aborts all committed undeletes and removes the keys of their bin entries.
One that preceded the first attempt was always affected. Since [the reconciliation waits for the list](k8-rollback-revives-revoked-keys.md), there are more attempts.

**Fix.** An undelete waits for the reconciliation before its commit, as those of databases and collections do. At its deadline it gets 503, and has changed nothing.
Aborting only once per history would have left the undeletes that precede the first attempt.

**Test.** `TestUndeleteThatWaitsForTheReconciliationKeepsTheKeys` fails without the fix.

**Cost.** Two more reads for each undelete, and after an accepted loss one more for each data shard. While the tenant's catalog is unavailable, an undelete gets 503 instead of continuing in the background.

**Limit.** An undelete counts as running at the loss until the leader of the tenant's catalog has learned of the new history, so the reconciliation can abort it and remove its keys.
`TestKnownIssueUndeleteLosesItsKeysUntilTheCatalogLearnsOfALoss` shows it, by sending the undelete's check to a copy of that shard in the earlier history.
