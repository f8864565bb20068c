# E19: each restarted query node admitted a write above the storage quota

**Found by** an independent test of histories, as a lead. `restarted_node_admits_write_above_storage_quota.py` shows it.

**Symptom.** A tenant that already got 422 got 200 once after each restart of a query node, so its excess had no bound. The first write after
an operator set a quota below the usage also succeeded.

**Cause.** `AdmitWrite` treated a missing measurement as zero bytes.

**Fix.** Writes wait for the node's first measurement of their tenant, until 0.5 s after its start.

**Tests.** `TestStorageQuotaRefusesTheFirstWriteOnANode` and `TestWritesShareOneTimeoutForTheFirstMeasurement` fail without the fix.

**Cost and limits.** Once per node, a tenant with a storage quota waits for up to 50 ms plus one read per shard. While a shard is unavailable
it waits 0.5 s, and its writes are admitted until the measurement ends after 2 s.

**Rejected**, without building it. Waiting whenever the measurement is older than 2 s would make every occasional write depend on the slowest
shard. A node whose last measurement is below the quota therefore still admits the write that starts the next one.
