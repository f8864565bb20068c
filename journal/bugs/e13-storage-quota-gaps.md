# E13: `max_stored_bytes` was skipped on two routes, and during an outage

**Found by** an independent test of the clients (`storage_quota_ignores_collection_attributes.py`,
`storage_quota_is_off_during_a_cell_outage.py`).

**Symptom.** A tenant with a quota of 1 MB stored 36 MB of collection attributes, and 40 MB of records while another cell was down.

**Cause.** An update of a collection never checked the quota, and a creation did so only with metadata. A measurement was discarded unless
every shard answered.

**Fix.** Both routes refuse a request that would raise `stored_bytes`; a rename or smaller metadata still passes. A measurement waits 2 s,
and keeps the node's last value for each shard that did not answer. The refusal is 422 if the shards that answered reach the quota, and 503
if only the old values do. A measurement leaves its worker after 20 ms, so an outage does not stall the queue.

**Tests.** `TestStorageQuotaRefusesOnlyGrowthOfCollectionAttributes` and `TestStorageQuotaHoldsWhileADataShardIsUnavailable` fail without
the fix.

**Cost.** A query node keeps 8 bytes per shard for each measured tenant. During an outage a refusal starts up to 4 s later, and a shard that
the node never measured counts as empty.

**Rejected.** The maximum of the old total and the partial sum would let a tenant store twice its quota.
