# K42: a finalization failed a running `restore --tenant`

**Found by** an independent test of the operator's tools, by a model. The fix of K16 had caused it.

**Symptom.** The restore of a collection deleted its copy and reported lost records. The restore of a tenant took a collection that a client had deleted for a lost one, and its repetition created it again.

**Cause.** The progress named its history by the history key, which is zero below `StateValidation`. So a finalization looked like an accepted loss.

**Fix.** A description also has a `HistoryID`, from the cluster ID and the history's number, at every cluster version. It is only read, so it needs no gate.
Progress with the zero key stays valid while that ID is the same. The ID also reveals a loss that is accepted below `StateValidation`, which the key missed.

**Tests.** `TestRestoreOfACollectionContinuesAcrossAFinalization` and two cases of `TestResumedRestoreTellsAFinalizationFromAnAcceptedLoss` fail without the comparison of the IDs.
The finder's script passed 3 of 3 runs, for a collection and for a tenant.

**Cost.** About 19 bytes per description.

**Rejected.** Accepting the zero key in every history would miss a loss that is accepted beside the finalization.

## A restore that began on `7af6b8b`

**Symptom.** The same tester began a restore on log nodes of `7af6b8b`, and continued it after their upgrade and its finalization. It recreated a collection that a client had permanently deleted.

**Cause.** Those leaders describe no `HistoryID`, so the progress had none.

**Fix.** The command computes the missing ID itself, from the cluster ID in the bucket and the history number that `7af6b8b` reports with a shard's slots. So it also detects a loss that is accepted before the finalization.

**Rejected, by reading.** Accepting progress without an ID in history 0. A restored cluster also starts in history 0, and can have the progress without the records.

**Tests.** The cases `upgrade_and_finalization` and `upgrade_and_loss` of `TestResumedRestoreTellsAFinalizationFromAnAcceptedLoss` fail without the fix.
On real processes, a restore of 200 collections was killed after 32, and repeated after the upgrade. It recreated the deleted collection before the fix, and in 0 of 3 runs after it.

**Cost.** One GET per endpoint and run. On `7af6b8b`, each check of the progress takes a second read.
