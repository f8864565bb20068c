# A query node accepted a revoked key after a rollback

**Symptom.** After `cluster accept-loss`, a query node that had kept running accepted a key that was revoked after the loss, without a time limit, and refused a new key.
It had been paused until the system shard had as many tenant changes as before the rollback.

**Cause.** The tenant cache identified its state by the count of changes alone, and a rollback repeats those counts with other content.

**Fix.** The machine sums a hash of each live tenant, and remembers that sum for each recent version. A cache returns the checksum of its last reply, and gets all tenants if it differs.
The checksum is not stored, so it needs no cluster version. A reply is applied only to the state that it was requested for, because two concurrent refreshes could otherwise mix both histories.
The first version repeated such a refresh through the uplink's next batch, which delayed revocations; it now reads the system shard directly.

| Rejected | Why |
|---|---|
| The history number | It stays the same in a rollback that no commit record or receipt covers |
| A checksum that the cache computes | A cache of an earlier release drops unknown fields, and would load all tenants at every refresh |

**Checks.** `TestCacheDiscardsTheTenantsOfALostHistory` and `TestConcurrentRefreshesDoNotMixTwoHistories` failed before the fix.
Of the other copies of replicated state, the placement map has a checksum, and a view has the fingerprint of its last batch.
