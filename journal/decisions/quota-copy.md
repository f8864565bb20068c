# Creating a collection without the system shard

Since [E14](../bugs/e14-stale-quota.md), each creation waited for a linearizable read of the system shard, because a cached `max_collections` may be stale.
A node shares up to 500 such reads per second, so 1,000 nodes could send 500,000 to one leader, and its outage stopped all creations.
The options were compared by reading the code.

| Option | Verdict |
|---|---|
| A lease on the cache, which a quota change waits for | Needs clocks, and an outage longer than the lease still stops creations |
| The limit only in the catalog | Existing limits, tenant listings, backups and the recycle bin would all need a migration |
| The catalog keeps the limit with the highest version of the system shard | After a restore or an accepted loss that version goes back, and the catalog would ignore later changes |
| **The catalog keeps a copy, and refuses a creation whose cached limit differs** | Chosen. Any disagreement, also after an upgrade or a restore, costs one read of the system shard and repairs the copy |

An update reads the copy's sequence, then the system shard, and then replaces the copy if the sequence is unchanged. A change of the limit does that even if the copy is equal:
otherwise the delayed copy of a concurrent, earlier change would succeed (`TestDelayedQuotaCopyDoesNotReplaceALaterLimit`).

A node trusts its cache only after a refresh at the cluster version `QuotaCopies`, because earlier changes made no copy.

**Cost.** `GET` and `PUT` of a quota need the catalog's shard. If a node crashes between the two commits of a change, nodes that are cut off from the system shard
follow the old limit until a `GET`, or a creation on another node, makes the copy.

**Result.** The same change removed a second lookup of the name from `get_or_create`; the two were not timed separately. These are creations per second of 150,000 collections,
with three servers and the generator on 10 cores and tmpfs, alternately:

| Code | Run 1 to 3, sorted |
|---|---|
| `52382ff` | 19,100; 19,500; 19,900 |
| Before | 15,300; 16,800; 17,600 |
| With the copy | 21,500; 22,200; 24,900 |
| Also with [`slab.Index`](many-collections-memory.md#indexes-without-keys) | 22,100; 22,500; 23,000 |
