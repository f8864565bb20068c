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

## Follow-up

Found by independent tests of this fix.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `slow_shard_keeps_usage_of_deleted_tenant.py` | A timeout counted as zero | The creation needs a linearizable read of every data shard | `TestUnreadableUsageDoesNotCountAsZero` |
| `tenant_creation_needs_every_replica.py` | A stopped replica could not show its release | A log node's registration in the object store has a `command_version` | `TestOrphanedUsageIsResetWhileAReplicaIsDown` |
| 503 for a creation that raced a deletion, beside an old replica | The count was read before the deletion ended | It is read again | `TestCreationThatRacesDeletionNeedsNoUpgradedReplica` |
| `restore_keeps_usage_of_recreated_tenant.py` | Only the catalog showed a replaced tenant | The incarnation in a data shard's collection IDs does too | `TestRestoreDropsUsageOfTenantReplacedBetweenTwoCheckpoints` |

**Cost.** Creating a tenant gets 503 while any data shard lacks a quorum, as deleting one does.

**What remains.** A name with a leftover count still gets 503 while a replica runs an earlier release (`--intermediate-binary`). No command of those
releases clears only the count, and they would drop a new field with an offset, so either would diverge.

## Follow-up: a replaced tenant without collections

`restore_keeps_usage_of_recreated_tenant.py` still restored the old count for 3 of 6 tenants if they had deleted their collections first.
No checkpoint then shows that the name changed its tenant.

**Fix.** A backup reads the version of the tenant table before its first checkpoint, and stores it in the manifest as `tenant_version`. A tenant with a higher
incarnation was created during the backup. A restore keeps its count only on a shard whose checkpoint has a write to one of its restored collections,
because that checkpoint follows the predecessor's deletion.

**Test.** `TestRestoreDropsUsageOfReplacedTenantWithoutDatabases`. A backup now pins all checkpoints before its first upload, so the script's delay no longer separates them.
For a while it accepted either incarnation of a tenant. It now requires the new one, without usage, if the replacement preceded the backup, and otherwise the first one with its usage.

**Cost.** One read of the system shard per backup, which a leader of an earlier release answers with all tenants. A tenant that was created during the backup can lose the count
of writes to collections that it also deleted during the backup.

**Limits.** Backups by earlier releases lack the field. So does a manifest that a replica of an earlier release has recorded or published for a creator that could not
publish it. The registries of a mixed cluster can differ in this field, which no command reads.

**Rejected.** Resetting every new tenant's count, which would restore records with `records_written=0`.
