# Q12: after a power loss, one missing server of the system shard stops the other cells

**Found by** an independent test of resource exhaustion, by a model. It is open, and no fix was built.

**Symptom.** Five of six servers returned from a power loss. The missing one had a replica of the system shard, and the complete cell answered 503 too.

**Cause.** The [restart rule](../decisions/restart-rule.md) makes the system shard wait for every member, and a started query node has its tenants and keys only from that shard.

| Option | Why it was not built |
|---|---|
| Query nodes store their tenants | Tenant keys would work only for `--key-cache-timeout` from the power loss, 5 minutes by default, which a reboot can take by itself. Beyond a reboot, only the wall clock could bound the use of a revoked key |
| More replicas of the system shard | After a total power loss each of them must answer, so one more server could stop the cluster |
| Unconfirmed replicas answer the read | A rolled-back one would accept revoked keys |

**Test.** `one_missing_server_stops_all_cells.py` is expected to fail.

## Why the system shard must wait

Let A and B return, and C stay away. In one history A lost nothing. In another, A and C committed a command while B lagged, and A's disk then returned to before it. A and B have the same bytes in both,
and a [commit record](a24-rolled-back-majority.md) covers the command only after up to 0.5 s. Any rule that lets them serve in the first history therefore loses an acknowledged command in the second, which the rollback of a minority must not do.

That proves the wait of the system shard, and not that of the other cells' requests. From cluster version 23, revocations are acknowledged only once the object store has them, so the last option above could check an unconfirmed replica's keys against that list.
It would still lack the latest tenants, keys and quotas, and answer 401 or 404 for them, unless each such answer became 503. A started node also needs the placement map and its registration from that shard. This was not built.
