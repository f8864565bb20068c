# A27: a re-created tenant inherited `records_written`

**Found by** independent tests of backups and upgrades: `restore_keeps_usage_of_deleted_tenant.py` and `upgrade_keeps_usage_of_deleted_tenant.py`.

**Cause.** Data shards count by tenant name, and only the release of the deletion's lock reset the count. A restore removes the locks, and
`49a45f1` never resets it.

**Fix.** A restore resets the count of every name without a tenant, and of every name whose databases belong to a deleted tenant.
For counts that earlier releases have left, the creation of a tenant first asks each data shard. If one has a count and the name is free,
the new `commandResetUsage` clears exactly that count. A replica of an earlier release would ignore it, so every replica must first answer a new read.
Until then that name's creation gets 503 (`TestUsageIsNotResetBesideAnOldReplica`).

**Tests.** `TestRestoreDropsUsageOfTenantsDeletedDuringTheBackup` and `TestNewTenantInheritsNoOrphanedUsage`.

**Cost.** A tenant's creation makes one read without a quorum round per data shard, and waits up to 500 ms for an unavailable one.

**What remains.** The old count stays on a shard that is unavailable at the creation.
It also stays if a tenant's whole deletion lies
between the checkpoints of a data shard and of its catalog, and the name is created again before that backup ends.

**Rejected.** Sending the existing lock and unlock commands at creation: after a concurrent creation, the unlock would detach the new tenant's collections.
