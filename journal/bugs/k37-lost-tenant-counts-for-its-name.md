# K37: a new tenant was charged for a lost tenant with its name

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The system shard lost a tenant's creation, and the reconciliation moved it to the bin. A new tenant with that name reported its `stored_bytes`, and got 422 for its first write. `7af6b8b` has it too.

**Cause.** Data shards count by name, and only the unlock at the end of a deletion frees it. The reconciliation takes no lock, because that would also stop a later tenant with the name. A data shard can also lose the unlock.

**Fix.** From `StateValidation`, the reconciliation ends with a command that takes the hidden databases of every recycled tenant from their name, by their IDs. A live tenant with that name is not affected.

**Test.** `TestLostTenantDoesNotCountForALaterOneWithItsName` fails without the fix. The script on real processes passed 3 of 3 runs.

**Cost.** Each reconciliation reads the bin of every recycled tenant, and sends each data shard one command per 512 entries.

## `records_written` of a name that is in use again

**Found by** an independent test of that fix, by a model. A data shard lost the unlock, and the name was in use again before the reconciliation. `records_written` then had the writes of both tenants.

**Failed attempt.** The command also reset the count if it took a name's last database on the shard. The script still failed for tenants in the recycle bin, and the attempt was removed.
An unconditional reset would drop the writes of the new tenant.

**Fix.** Data shards seemed not to know a tenant's incarnation, but each collection ID names it. From `StateValidation` a shard also counts a name's records by that incarnation,
and a tenant's usage omits the counts of the others. That needs no reconciliation. The counts are stored, moved and reset with the name's total.

**Tests.** `TestRecreatedTenantInheritsNoWrittenRecordsAfterALoss` fails without the subtraction, for a recycled and a permanently deleted tenant. `TestCountsByIncarnationOutlastAMoveAndARestartFromStateValidation` covers the format and the gate.
The finder's script passed 3 of 3 runs, also with `--permanent`, and was removed.

**Cost.** About 40 bytes of memory per tenant and shard.

**What remains.** Records that were written before the finalization, or to a collection with an ID of version 4, still count for the name. No stored data tells their tenant:
a shard of version 22 has one count per name. If both tenants precede the finalization, it has added their writes, so no fix exists.

**Failed attempt, for a tenant from after the finalization.** Its incarnation is random, so its usage took only the counts of that incarnation, and omitted the rest of the name's.
But the system shard is finalized first, and a data shard of version 22 counts for the name only. A tenant that wrote 7 records between the two had `records_written` 0, permanently.
So would the writes of every such tenant to a shard that has returned to a copy from before the finalization, until its version is raised. That is wrong more often than K37, so the attempt was removed.
