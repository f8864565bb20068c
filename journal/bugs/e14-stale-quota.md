# E14: other nodes followed a stale `max_collections`

Found by the independent tests of clients and of histories. In `max_collections_uses_stale_quota.py` and `stale_quota_on_other_node.py`, a creation
within 200 ms of an acknowledged quota exceeded it, or got 422 for the old one. `GET` of a tenant returned an old `resource_name` in the same way.

Both used the node's tenant cache. They now refresh it first. Concurrent requests share that read of the system shard, up to 500 per second and node.
A `get_or_create` that finds its collection needs none, and one that does not reads the catalog once more.

Every new Python client gets its tenant, and data traffic must continue without the system shard. So after 1.6 s without a refresh both use the cache, and
later requests of that outage wait 100 ms. The cached limit then gives 503 instead of 422. A node that alone is cut off from the system shard can therefore
still exceed a limit that was lowered meanwhile. Refusing would end all creations, in every cell, in each outage of that shard.

Test: `node` `TestAcknowledgedTenantChangesApplyOnOtherNodes`.

## Completion

An independent test of this fix showed that remaining case (`isolated_node_exceeds_max_collections.py`: 7 of 12 tenants). A creation now never uses the cache:
it waits for the system shard until its deadline, and then gets 503. A cached "unlimited" can be stale too, so that applies to every tenant.

Cost: no collection is created during an outage of the system shard. Data traffic, `GET` of a tenant and `get_or_create` of an existing collection continue.
Test: `node` `TestNodeWithoutSystemShardCreatesNoCollection`.
