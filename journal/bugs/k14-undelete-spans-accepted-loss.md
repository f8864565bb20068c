# K14: an undelete that spanned an accepted loss purged the only copy

Two defects with one effect. Both need a rollback and `accept-loss`.

## The import of a deleted collection

**Found by** `TestReconciliationAfterRandomLifecycles`, whose seed 5 failed in 124 of 1,345 runs. An independent test by a model reduced it, showed it on real processes (4 of 4 runs), and proposed the fix.

**Symptom.** A tenant with a deleted collection was undeleted, and its catalog returned to a disk on which that collection's import was unfinished. The records were gone, although their data shard was intact.

**Cause.** The reconciliation saw an unfinished import only if a data shard had marked its source database, which never holds for a deleted collection. It also took the import's target for
a pending deletion, because a deleted collection and its database have one ID. The later abort of the import deleted the fork. Correcting only the first left 240 of 240 cases failing.

**Fix.** `listLostDeletions` returns every unfinished import, and `listPendingIDs` only deletions. No format changed. **Test:** `TestUnfinishedImportOfDeletedCollectionDiscardsNoRecords`.

## The delayed commit

**Found by** an independent test, by a model, of a case that [the earlier fix](accepted-loss-discards-undeleted-data.md) had left untested.

**Symptom.** The network delayed the commit of a database's undelete into the reconciliation. All 55 to 65 collections that the rolled-back disk had kept were then lost (5 of 5 runs).

**Cause.** Only the client waited for the reconciliation, and the catalog accepted a page of any age. The reconciliation recreated the page's sources, and the undelete purged them.

**Fix.** Each command of an undelete carries the history that its sender has waited for, and the catalog refuses a lower one. The client then waits again, and repeats its forks. That replaces the second wait.

| Check | Versions | Why |
|---|---|---|
| `Admit`, against the node's history | All | It changes no `Apply` |
| `Apply`, against a history that the reconciliation's first command stores | From `StateValidation` | A new leader's node may not know the history yet |

A restore of a backup resets the stored history, because the new cluster starts in history 0. The wait now also requires each data shard to have started the catalog's history.

**Tests:** `TestDelayedCommitOfAnUndeleteDiscardsNoRecords`, `TestCatalogRefusesAnUndeleteOfAnEarlierHistoryWithoutItsNode`.

**Cost.** One field per command, and one checkpoint key per catalog after an accepted loss. An undelete after a loss forks once instead of twice. Query nodes of `7af6b8b` send no history, and are not checked.

## Answers without a result

These were found by reading, in a model's review of discarded results.

| Request | Before | Now | Test |
|---|---|---|---|
| The fork or the undelete of a lost collection | 200, and a second lost collection. After an undetected rollback it was empty | 503 with the cause, before the catalog changes. It costs one read of the data shard | `TestLostCollectionNeverReturnsEmpty` |
| A tenant's undelete that was aborted, and whose entry was then purged | 200 without a tenant | 504. It costs one read of the system shard | `TestUndeleteOfATenantFailsAfterItsAbortAndPurge` |
| The undelete of a database with a lost collection, after an undetected rollback | That collection was empty | From `StateValidation` it stays lost, as after an accepted loss | `TestUndeletedDatabaseHasNoEmptyCollectionForALostOne` |
