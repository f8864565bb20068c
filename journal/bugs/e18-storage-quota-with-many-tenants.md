# E18: with many writing tenants, `max_stored_bytes` was enforced late

**Found by** an independent test of histories (`storage_quota_lags_with_many_tenants.py`).

**Symptom.** Beside 3,000 writing tenants with a quota, on 120 shards, a tenant got its first 422 after 10 to over 25 s instead of 2 s.

**Cause.** A measurement was one read per tenant and shard. Measurements waited in one queue, which held duplicates and dropped requests when full.

**Fix.** The queue is gone: a measurement starts when it is due. Concurrent ones share one read per shard (`readStoredBytes`), sent at most
every 50 ms or per 256 tenants. A tenant at its quota requests a purge only from the shards that reported bytes for it.

**Tests.** `TestMeasurementDoesNotWaitForOtherTenants` fails without the fix. `TestConcurrentMeasurementsShareReads` and
`TestMeasurementsSucceedOnALeaderWithoutBatchedReads` cover the batches. The script gives 2.0 to 2.1 s in three runs.

**Cost and limits.** A measurement starts up to 50 ms later. In alternating runs on a shared machine, the other tenants' median write took
11, 21 and 19 ms, against 27, 21 and 36 ms. A leader of an earlier release refuses the new read and is read per tenant, at most four at a time
as before, so the delay remains until the log nodes are upgraded.

**Rejected**, without building it. Removing duplicates from the queue would leave 180,000 reads per second in this case.
