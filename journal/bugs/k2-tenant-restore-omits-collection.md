# K2: the restore of a tenant reported success without a collection's records

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A tenant was restored in place while its application called `get_or_create_collection`. The command exited with 0, and the collection had 0 of 20,000 records.

**Cause.** The restore took any collection with the target's name for its own result, because the tenant had been empty at the start.

**Fix.** The name is no evidence any more. A collection is finished if its staging collection has a fork, or if the marker database has an empty collection that names it (`tenantrestore/publication.go`).
A name in use fails the command after all other collections are copied, and its complete staging collection stays, so the repetition only forks.
The same evidence keeps a resumed run from recreating a finished collection that a client has deleted or renamed since.

**Rejected.** A tag in the fork's ID needs no further collections, but disappears with a deleted result. Keeping the staging collections as the evidence leaves no atomic way to remove it.
Refusing the tenant's own creations changes `Apply`, so it would not work before a finalization. A second name for the result would hide the records from the application.

**Tests.** `TestRestoreFailsIfAClientHasTakenAName` takes the name before each command. `TestResumedRestoreSkipsAFinishedCollectionThatWasDeleted`.

**Cost.** One more creation and a few reads per collection. Until the restore ends, those empty collections count against the `max_collections` of the tenant's clients.

## What the first fix missed

An independent test of the fix, by a model, found three more cases. The first and the third were regressions.

| Case | Cause | Fix and test |
|---|---|---|
| A client forks the staging collection, and the collection is omitted | Any fork counted as the restore's own | A run stores the fork count before its fork, and the target must share a higher one. `TestClientsForkOfAStagingCollectionIsNotTheResult` |
| The retry of a fork recreates a result that was deleted meanwhile | The restore of one collection read only the name | A higher count without such a target fails the collection, because a deletion cannot be told from a client's fork. `TestRetryOfAForkRecreatesNoDeletedCollection` |
| After an accepted loss, finished but lost collections are skipped | The marker's entry named no history | It has the history and the end offset, and a run checks all entries again at its end. `TestResumedRestoreCopiesAFinishedCollectionAgainAfterALoss` |

After an accepted loss or a finalization, a resumed run therefore restores a finished collection again if its name is free, also if a client has deleted it.
