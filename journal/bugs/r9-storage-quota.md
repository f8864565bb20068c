# R9: forks exceeded the storage quota, and removals were refused

Found by an independent test of the connectors, by a model. At two thirds of `max_stored_bytes`, 20 forks took a tenant to 14 times its quota. At the quota, a patch or a transaction that only removed keys got 422, although an update did not.

A fork was admitted by a measurement of up to 2 s ago, like a write, but adds a whole collection. The exemption for removals was only in the route of updates.

The forks of a tenant with a storage quota now take turns on each query node, and each waits for a new measurement. The exemption covers patches and transactions.
Charging each fork an estimate was rejected, because the only bound that a query node has is the tenant's last measurement, which can be 0.

The cost is one read of every shard per fork. The waits end after 2 s and 0.5 s, so that an unavailable shard does not stop forks. Each query node can still admit one fork beyond the quota.

Tests: `gateway` `TestForksExceedTheStorageQuotaByAtMostOne` and `TestQuotasCoverConditionalWritesAndForks`.
