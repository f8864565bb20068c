# Background traffic of the system shard

## Problem

Every role sent its heartbeats, tenant refreshes and map requests to the system shard's leader. Its socket writes grew by 19 per second and server
(168 at 6 servers, 614 at 30), which extrapolates to 19,000 at 1,000 servers.

## Options

| Option | Result |
|---|---|
| Longer intervals, one client per process | Not built. It divides the rate by a constant, and delays the revocation of keys |
| A planner per cell | Not built. The map, the pool and the tenants are global anyway |
| A relay node per cell, named in the map | Not built. It needs its own failure detection, through the heartbeats that it relays |
| **A stateless service on each cell's lowest shard** | Chosen. The log client's discovery, failover and relay apply unchanged, and a slow node loses the role with its leaderships |

One level would still give the root 333 children, so cells form a tree with 20. A parent always has a lower shard, so stale maps cannot form a cycle.

## Details that mattered

- **A revoked key is refused within 200 ms.** A timer per level would add 200 ms each. Only the level below the root has one. Lower levels keep one batch in flight, and so
  follow it. Equal linearizable reads share a reply, because they join before the batch is sent.
- **An election report must not wait for a batch.** It goes directly, and can then overtake an older heartbeat, so heartbeats have a sequence number.
- **A cell without a quorum must not look dead.** After 1.5 s a node reads directly.

## Results

Socket writes per second of idle servers, in virtual time, one run each:

| Servers | Busiest server | Busiest aggregator | Other cells that it reaches |
|---|---|---|---|
| 15 | 105 | 183 | 4 |
| 30 | 112 | 246 (614 before) | 9 |
| 150 | 111 | 340 | 21 |
| 300 | 112 | 330 | 21 |

An ordinary server wrote 83 before. The price is a second hop, and up to 0.4 s of delay for a heartbeat.
1,002 whole servers did not fit in one process with 32 GiB, so that size ran with the tree alone: 140 messages per second at the busiest leader, against 138 at 123 servers.
The exchange of rate quotas follows requests, and still goes directly.

## Batches lost their common phase

`TestIdleTrafficStaysWithinTheCell` failed in about 1% of runs under the race detector, with 124 writes per second against 98. Each batch that reaches the root has a linearizable read, which
the system shard's followers confirm. Batches that arrive together share that round. They did so only because the test's nodes start in one instant: each timer ran from its cell's previous batch.
After 2 s of random network delay, the test failed 3 of 3 runs, with 158 against 117 to 123.

A batch is now sent at the next multiple of `BatchInterval` on the wall clock, which is never later than before. The wait is still monotonic. The test now includes the random delay,
within the same 20 s before it measures, and its limits are unchanged. Twelve runs with that delay gave 94 to 107 against 96 to 108.

## Work that still grew with the cluster

| Work | Before, at 4,000 shards | Change |
|---|---|---|
| A new map: 16 ms on the leader and 2.3 ms in each role of every node (`BenchmarkGrownCluster`) | Up to 50 per second | Changes are batched for 0.1 ms per shard, which gives 2.5 per second. Pacing in the members was rejected: they would hold different versions, and no longer share a request or a delta |
| Usage reads for `max_stored_bytes` | 80,000 per second and query node | The batch interval grows to 300 ms, which gives 13,300. It cannot grow further, because a first write waits only 500 ms. A constant rate needs shards that push their changes to the tenant's catalog, which was not built |
