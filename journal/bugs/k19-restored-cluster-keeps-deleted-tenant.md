# K19: a restored cluster kept a deleted tenant for as long as its source had run

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A tenant was in the recycle bin of a backup. The restored cluster listed it long after its `expires_at`, and kept its records.

**Cause.** A backup lacks the system shard's time, so that starts at 0 again. The bin entry kept its deletion time in the source's shard time.

**Fix.** The restore converts the time: the entry has the age that it had at the end of the backup, by the wall clock. That works for existing backups.
In a cluster that was restored earlier, a deletion time in the future becomes the present, from `StateValidation` on. Such a tenant is purged one `--recycle-age` after the finalization.

**Rejected.** Adding the system shard's header to backups. Earlier releases would take that checkpoint for a data shard, and existing backups would stay wrong.

**Tests.** `TestRestoredClusterPurgesDeletedTenantAfterItsRemainingRecycleAge` and `TestBinEntryFromTheFutureExpiresAfterTheRecycleAge` failed before the fix.

**Cost.** None.
