# K37: a new tenant was charged for a lost tenant with its name

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The system shard lost a tenant's creation, and the reconciliation moved it to the bin. A new tenant with that name reported its `stored_bytes`, and got 422 for its first write. `7af6b8b` has it too.

**Cause.** Data shards count by name, and only the unlock at the end of a deletion frees it. The reconciliation takes no lock, because that would also stop a later tenant with the name. A data shard can also lose the unlock.

**Fix.** From `StateValidation`, the reconciliation ends with a command that takes the hidden databases of every recycled tenant from their name, by their IDs. A live tenant with that name is not affected.

**Test.** `TestLostTenantDoesNotCountForALaterOneWithItsName` fails without the fix. The script on real processes passed 3 of 3 runs.

**Cost.** Each reconciliation reads the bin of every recycled tenant, and sends each data shard one command per 512 entries.

**Limit.** If the name was in use again before the reconciliation, `records_written` has the writes of both tenants.
An independent test of the fix, by a model, showed that with a data shard that had lost the unlock (`operations/recreated_tenant_inherits_usage_after_loss.py`). It is open.

**Failed attempt.** The command also reset the count if it took a name's last database on the shard. The script still failed for tenants in the recycle bin, and the attempt was removed.
An unconditional reset would drop the writes of the new tenant. An exact fix needs counts by the tenant's incarnation, which data shards do not know.
