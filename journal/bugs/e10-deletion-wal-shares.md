# E10: deleting empty databases filled the WAL

**Found by** an independent test of the log (`database_deletions_bypass_wal_shares.py`).

**Symptom.** With the object store down, one tenant's 2,660 deletions took a WAL of 128 MiB from 85% to 100%, and other tenants got 429.

**Cause.** A deletion logs two commands on every data shard. Only the body of its commit in the catalog was charged to the tenant.

**Fix.** A data shard's `Admit` charges the lock, and with it the commands that end the lock, which must never wait. `AdmitTenantWrite` also
counts the overhead of an entry, which can exceed a small body. The script now stops at 88%.

**Tests.** `TestDeletionLocksUseOnlyTheirTenantsShareOfTheWAL` fails without the fix.

**Cost.** Above 70% of the WAL, deletions beyond a tenant's share wait, and fail at their deadline. The deletion of a whole tenant needs the
admin key, and stays uncharged.

**Follow-up.** An independent test found a regression (`tenant_at_wal_share_cannot_delete.py`): a tenant whose writes had used its share could
not delete the collection that filled the WAL. Deletions of collections and databases now have a reserve of an eighth of the share, which nothing
else uses. `TestTenantWhoseWritesExhaustedItsShareCanStillDelete` fails without this.
