# K17: a paused restore recreated a deleted collection

**Found by** an independent test of recorded defects, by a model.

**Symptom.** `restore --collection` was paused during the creation of its staging collection. A second run finished, and a client deleted the result. The first run then restored it again.

**Cause.** The retry after the timeout created a new staging collection, so the run began a second time. Only the restore of a tenant has a fence.

**Fix.** Once a creation may have been applied, a retry without a fence only looks the staging collection up, and ends the run if it is absent.

**Test.** `TestRetryOfAPausedRestoreRecreatesNoDeletedCollection` pauses in each command.

**Cost.** If that one command is really lost, the operator repeats the restore.
