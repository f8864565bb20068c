# B54: collections of earlier releases needed their catalog after a restart

**Found by** an independent test of the fix of [A7](a7-tenant-incarnations.md) (`old_collections_need_catalog_after_restart.py`).

**Symptom.** The system shard's cell was down, and the other cell's log nodes restarted. Tenant keys got 503 for 3 of the 12 collections from `e462288` that the admin key could read.

**Cause.** The proof that an ID of version 4 is older than the tenant cache was requested only during the outage, from a time that a restart resets.

**Fix.** A query node obtains the proof in advance. It lists each shard's IDs of version 4 with a new read, then refreshes its tenant cache, and only then
accepts the list. The invariant is that of A7: an ID is accepted only if the tenant cache is newer than its collection. The list uses no clock for that.
An unlisted ID takes the earlier path, so an incomplete list cannot admit a key. A leader of an earlier release refuses the read, and is asked again. No `Apply` changed.

**Tests.** `TestPrefetchedVersion4IDNeedsNoOtherShardAfterARestart` gets 503 without the fix. `TestPrefetchDoesNotConfirmAnIDForAStaleTenantCache` gets 200 for a deleted
tenant's key if the refresh is omitted. `TestListOfVersion4SuffixesSpansPages` covers the read.

**Cost.** At its start, a query node makes one read per shard and per 4,096 collections, and so connects to every leader. It keeps 8 bytes per ID of version 4.
Only if there is such an ID, it reads each shard's age again, at intervals that double from 1 s to 10 minutes. It repeats a list after a creation or a restart there.

**Tried.** Polling in every cluster failed `TestIdleTrafficStaysWithinTheCell`.

**Limit.** The same outage still gives 503 if it begins before a prefetch has seen the collection: within one interval of its creation by an old node, or of the upgrade
of its leader. Such a collection is indistinguishable from a successor's.
A node that finds no such ID at its start stops prefetching, so it also misses the first ones that an old node creates later.
