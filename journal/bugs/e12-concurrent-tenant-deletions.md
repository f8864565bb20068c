# E12: one slow tenant deletion stopped all others

**Found by** an independent test of the clients (`slow_tenant_deletion_blocks_other_deletions.py`).

**Symptom.** While a tenant with 40,000 databases was being deleted, the deletion of an empty tenant got 504, and its name stayed reserved.

**Cause.** The system shard's leader waited for a whole batch of deletions before it polled again.

**Fix.** The leader keeps polling, and starts each deletion once. `DeleteTenantData` deletes 64 databases per call, and the calls share the
32 slots round-robin, so 32 slow deletions do not block another either.

**Tests.** `TestSlowTenantDeletionsDoNotBlockAnother` fails without the fix.

**Cost.** None: the commands are the same.
