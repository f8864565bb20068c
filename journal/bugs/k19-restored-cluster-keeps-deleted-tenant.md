# K19: a restored cluster kept a deleted tenant for as long as its source had run

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A tenant was in the recycle bin of a backup. The restored cluster listed it long after its `expires_at`, and kept its records.

**Cause.** A backup lacks the system shard's time, so that starts at 0 again. The bin entry kept its deletion time in the source's shard time.

**Fix.** The restore converts the time: the entry has the age that it had at the end of the backup, by the wall clock. That works for existing backups.
In a cluster that was restored earlier, a deletion time in the future becomes the present, from `StateValidation` on. Such a tenant is purged one `--recycle-age` after the finalization.

**Rejected.** Adding the system shard's header to backups. Earlier releases would take that checkpoint for a data shard, and existing backups would stay wrong.

**Tests.** `TestRestoredClusterPurgesDeletedTenantAfterItsRemainingRecycleAge` and `TestBinEntryFromTheFutureExpiresAfterTheRecycleAge` failed before the fix.

**Cost.** None.

**A regression.** An independent test of the operator's tools, by a model, stopped the source for longer than the remaining `--recycle-age`, or set a query node's clock back. The source could still undelete the tenant, and its restored cluster purged it within 3 s.
The age came from two wall clocks. The manifest now has the system shard's time. A backup from below `StateValidation` lacks it, so its deleted tenants stay for a whole `--recycle-age` after the restore.
`TestDowntimeOfTheSourceDoesNotAgeADeletedTenantInItsBackup` fails without the fix.
