# R9: forks exceeded the storage quota, and removals were refused

Found by an independent test of the connectors, by a model. At two thirds of `max_stored_bytes`, 20 forks took a tenant to 14 times its quota. At the quota, a patch or a transaction that only removed keys got 422, although an update did not.

A fork was admitted by a measurement of up to 2 s ago, like a write, but adds a whole collection. The exemption for removals was only in the route of updates.

The forks of a tenant with a storage quota now take turns on each query node, and each waits for a new measurement. The exemption covers patches and transactions.
Charging each fork an estimate was rejected, because the only bound that a query node has is the tenant's last measurement, which can be 0.

The cost is one read of every shard per fork. Each query node can still admit one fork beyond the quota.

At first the two waits ended after 2 s and 0.5 s, and admitted the fork. An independent test of the fix, by a model, then reached 13 times the quota beside an unavailable shard, and 377 of 200 forks without a fault.
A fork now always waits for its measurement, which takes 2 s beside such a shard, and gets 429 after 4 s in the queue. `TestNoForkIsAdmittedWithoutAMeasurementOfTheEarlierOnes` fails without that.

Tests: `gateway` `TestForksExceedTheStorageQuotaByAtMostOne` and `TestQuotasCoverConditionalWritesAndForks`.
