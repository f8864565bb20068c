# Q12: after a power loss, one missing server of the system shard stops the other cells

**Found by** an independent test of resource exhaustion, by a model. It is open: for tenant keys the wait is necessary.

**Symptom.** Five of six servers returned from a power loss. The missing one had a replica of the system shard, and the complete cell answered 503 too.

**Cause.** The [restart rule](../decisions/restart-rule.md) makes the system shard wait for every member, and a started query node has its tenants and keys only from that shard.

| Option | Why it is no fix |
|---|---|
| Query nodes store their tenants | Tenant keys would work only for `--key-cache-timeout` from the power loss, 5 minutes by default, which a reboot can take by itself. Beyond a reboot, only the wall clock could bound the use of a revoked key |
| More replicas of the system shard | After a total power loss each of them must answer, so one more server could stop the cluster |
| Unconfirmed replicas answer the read | A rolled-back one would accept revoked keys |

**Test.** `one_missing_server_stops_all_cells.py` is expected to fail.

## Why the system shard must wait

Let A and B return, and C stay away. In one history A lost nothing. In another, A and C committed a command while B lagged, and A's disk then returned to before it. A and B have the same bytes in both,
and a [commit record](a24-rolled-back-majority.md) covers the command only after up to 0.5 s. Any rule that lets them serve in the first history therefore loses an acknowledged command in the second, which the rollback of a minority must not do.

## Why the other cells must wait

Two promises decide it. A revocation takes effect at once, also during an outage of the object store, and no node accepts the key beyond `--key-cache-timeout` after that.

Let the command above revoke a key, while the store is down and the other cell is cut off. All servers then lose power, and all but C return after more than that timeout, A on its earlier disk.
Every returned disk and the store equal those of a run in which nobody revoked the key. So a cell that accepts the key in that run accepts a revoked key in this one, after the rollback of only one disk.
The list `api-keys/revoked` does not help, because it lacks that revocation. Any key can be the revoked one, so no tenant key may be served. A query node that never restarted stops at the same time, for the same reason.

The argument leaves the admin key, and the rest of the timeout. The latter only delays the outage of a server that does not return, and needs a clock that is trusted across a power loss.

**An attempt.** A prototype stored each query node's tenants in a file, and loaded them as an expired cache. On six servers the script then passed, with 200 for 10 of 24 counts, because it uses the admin key.
All 10 requests with tenant keys still got 503, and no server of the complete cell became ready, so a load balancer would send it nothing. It was not kept.
