# R9: forks exceeded the storage quota, and removals were refused

Found by an independent test of the connectors, by a model. At two thirds of `max_stored_bytes`, 20 forks took a tenant to 14 times its quota. At the quota, a patch or a transaction that only removed keys got 422, although an update did not.

A fork was admitted by a measurement of up to 2 s ago, like a write, but adds a whole collection. The exemption for removals was only in the route of updates.

The forks of a tenant with a storage quota now take turns on each query node, and each waits for a new measurement. The exemption covers patches and transactions.
Charging each fork an estimate was rejected, because the only bound that a query node has is the tenant's last measurement, which can be 0.

The cost is one read of every shard per fork. Each query node can still admit one fork beyond the quota.

At first the two waits ended after 2 s and 0.5 s, and admitted the fork. An independent test of the fix, by a model, then reached 13 times the quota beside an unavailable shard, and 377 of 200 forks without a fault.
A fork now always waits for its measurement, which takes 2 s beside such a shard, and gets 429 after 4 s in the queue. `TestNoForkIsAdmittedWithoutAMeasurementOfTheEarlierOnes` fails without that.

That refused 68 of 150 concurrent forks of a nearly empty tenant in a healthy cluster, as the next independent test found, because each turn takes a measurement of 50 ms.
A fork now reserves twice the tenant's stored bytes, in 64ths of the quota, and the forks that fit share a measurement. If that shows the reservation to be too small, or lacks a shard, the fork queues again.
A collection that grows between the measurement and its forks can so be copied 32 times unmeasured. `TestForksFarBelowTheQuotaRunConcurrently` fails without the change, and `TestConcurrentForksExceedTheQuotaByAtMostOne` checks the bound.

From a quarter of the quota those forks still took turns, and each query node had all the shares. An independent test of the operator's tools, by a model, so reached 2.5 times the quota through five nodes.
A fork now reserves the size of its source and a quarter more, and reads that size again after its measurement. A node's reservations fit the unused quota divided by the number of query nodes, or are those of one fork.
`TestForkBurstAtHalfOfTheQuotaIsAdmitted` was the expected failure, and `TestForksOnSeveralNodesExceedTheQuotaByAtMostOneEach` fails without the division. On five servers, three runs admitted 34 to 37 forks where 33 fit, instead of 85.

That costs two reads of the catalog and two of the source's shard per fork. If 200 slow forks of 2.9% of the quota all go to one of five nodes, 28 are admitted instead of 33 before the rest get 429.
With half of that budget it was 19. A node whose forks stall while the others fill the quota can exceed it by its share: by 28% with two nodes in `TestKnownIssueStalledForksExceedTheQuotaByTheShareOfTheirNode`. An exact bound needs reservations in one shard.

Tests: `gateway` `TestForksExceedTheStorageQuotaByAtMostOne` and `TestQuotasCoverConditionalWritesAndForks`.

## What remains

Slow forks through one of five nodes still get 429 below the quota. On a busy machine, 176 of 200 did, at 74% of the quota, where 33 fit and the rest should get 422.
The node's share is a fifth of the unused quota, although the other nodes are idle, so its last forks run one at a time until the queue's 4 s end.
A larger share would bring back the excess through several nodes. `TestKnownIssueSlowForksOnOneOfSeveralNodesAreRefusedBelowTheQuota` shows it, with one node as its control.
