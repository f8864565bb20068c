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
