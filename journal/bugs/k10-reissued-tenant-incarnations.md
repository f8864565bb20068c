# K10: a new tenant got a lost tenant's databases

**Found by** an independent test of rollbacks, by a model.

**Symptom.** After a rollback of the system shard, a new tenant listed the databases of one whose creation was lost, and its key read their records. The lost tenant never reached the recycle bin.

**Cause.** An incarnation was the system shard's version, which a rollback lowers. The skip to the restart's term did not cover two cases: a version above that term, as in a cluster that was restored from one
whose clock had been ahead, and a cluster below version 2, which cannot skip.

## Fix

| Version | Incarnation |
|---|---|
| From `StateValidation` | 62 random bits, in the range that recovered tenants already used. `Tenant.CreationVersion` takes over its three uses as an order: the deletion epoch, the sampler of usage, and a backup's new tenants |
| Below | A creation or an undelete first reads the highest incarnation of every catalog, and raises the version to it. Below version 2 it adds single versions with the abort of the default tenant's deletion |

The reconciliation raises the version in the same way, so that it takes no lost incarnation for a future one.

| Rejected, by reasoning | Why |
|---|---|
| Only the read of the catalogs | It misses a tenant that only a data shard or the ledger of usage remembers, after the catalog was rolled back too |
| A read of only the new tenant's catalog | The recycle bin has one entry per incarnation, so a lost tenant of another catalog would never be listed |
| A floor in `histories/N` | It misses undetected rollbacks |

**Tests:** `TestNewTenantGetsNoIncarnationOfALostOne`, `TestIncarnationIsNotRepeatedAfterARollbackOfAllShards`, `TestReconciliationListsALostTenantAboveTheSystemShardsVersion`.
Two tests of `backup` had relied on two system shards issuing equal incarnations. They now send one command to both.

**Cost.** A tenant's ID has 19 digits, and says nothing about its age. Until the finalization, a tenant's creation reads every catalog; it already read every data shard.
A leader of `7af6b8b` reports no incarnation. Tenants that already share one are not separated.
