# F29: a tenant without data got 422 from an old measurement

**Found by** an independent test of the clients (`storage_quota_refuses_empty_tenant.py`).

**Symptom.** A tenant deleted its data and then got a lower quota. Its next write got 422, after any delay.

**Cause.** `AdmitWrite` refused without checking the measurement's age. The repeated measurements also kept the quota of their first write.

**Fix.** A write that would be refused because of a measurement older than 2 s waits for a new one, which concurrent writes share. Repeated
measurements use the current quota.

**Tests.** `TestStorageQuotaDoesNotRefuseFromAnExpiredMeasurement` fails without the fix. No test covers the quota of repeated measurements.

**Cost.** Such a write waits for one read per shard, and up to 4 s during an outage.

**Rejected.** Admitting the write would let a tenant at its quota add one write after every pause.
