# F36: a name with a leftover count cannot be created during a rolling upgrade

**Open.** Found by an independent test of [the fix for inherited usage](a27-inherited-usage.md) (`tenant_creation_needs_every_replica.py`).

**Symptom.** `49a45f1` has deleted a tenant with writes. Its creation on an upgraded server gets 503 until every replica of the affected shards is upgraded.

**Cause.** The creation must clear the old `records_written`, and earlier releases lack `commandResetUsage`.

**Tried.** Clearing it with commands that `e462288` has: a tenant's deletion lock, and its release as finished. In a test on that release's state machine,
the pair cleared the count. But a second creator's delayed pair then detached the new tenant's collection, with its three acknowledged records.
Reading the name between the two commands cannot exclude that: the lock does not stop a collection's creation, and a release also matches another creator's lock.

| Other option | Why not |
|---|---|
| Create the tenant without the reset, as `e462288` does | Its usage is wrong for good, which is worse than a 503 that ends with the upgrade |
| Send the reset anyway | Replicas diverge, and the count depends on the leader |
| Store an offset in the tenant's record | An old replica of the system shard drops the field |
| Create the tenant, delete it, and create it again, since the deletion of `e462288` clears the count | A concurrent creator gets 409 and can use the first tenant, whose deletion then loses acknowledged keys or records. That release deletes no name without a tenant |
| Subtract the old count after the upgrade | It must be stored until then, and cannot be derived: deleted collections of the new tenant count too |
