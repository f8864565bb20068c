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

## What remains

Progress that a leader of `7af6b8b` has described has no ID. A restore that spans both the upgrade of that node and the finalization therefore starts again, and recreates a collection that a client has permanently deleted.
The same tester showed that on real processes, and `TestKnownIssueRestoreFromBeforeTheUpgradeRecreatesADeletedCollection` does.

Such progress names neither its cluster nor its history. Accepting it in history 0 was rejected by reading: a restored cluster also starts in history 0, and can have the progress without the records.
