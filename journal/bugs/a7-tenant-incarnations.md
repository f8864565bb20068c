# A7: a deleted tenant's key reached the next tenant of that name

Found by the independent test of clients.

## How it showed

- `deleted_tenant_key_reads_recreated_tenant.py`: a query node is paused while a tenant is deleted and created again. Until its next refresh,
  the old key reads and deletes the new tenant's records, given their collection's ID.
- `deleted_tenant_key_updates_recreated_tenant.py`: a `PATCH` whose body arrives after the re-creation changes the new tenant.

## Cause

The catalog compares incarnations. Data shards and the system shard's commands compared only names.

## Fix

- A new collection ID is a UUID of version 8 that has its tenant's incarnation. If that differs from the key's, the gateway refreshes its cache
  before it accepts the key. A mismatch alone refuses nothing, so no ID can lock a tenant out of its data.
- Changes of a tenant, its keys and its quota carry the incarnation, and `Admit` refuses an earlier one. A deletion compares it before it takes
  its locks, and the reads of keys and quota afterwards. Admin routes resolve the name with a linearizable read. No `Apply` changed.

Older IDs need no check. Their collections were created before every upgraded node loaded its cache, so no such cache has a key of an earlier incarnation.
The exception ends with the upgrade: it is a collection that an old node creates while a new one has a stale cache.

## Rejected

- Confirming each collection ID once per node with the system shard or the catalog. Every cold collection would then depend on another shard, and
  often on another cell.
- Storing the incarnation in the data shard. That changes logged commands and checkpoints, and existing collections lack it.

## Tests and cost

`gateway` `TestKeyOfADeletedTenantReachesNothingOfItsSuccessor` and `TestDelayedAdministrationDoesNotChangeTheNextTenantOfItsName`.

An ID has 90 random bits instead of 122. An admin route, or a request with another tenant's collection ID, costs one shared read of the system shard.

## Follow-up: IDs from an old node

An independent test of the fix reproduced that exception (`deleted_tenant_key_in_rolling_upgrade.py`). The gateway now refreshes its cache before the
first use of an ID of version 4, and remembers up to 131,072 such IDs in 1 MiB. Each miss costs one shared read of the system shard.

`TestUnconfirmedVersion4IDRefreshesTheTenantCache` fails without this. `TestVersion4IDDoesNotRequireTheSystemShard` covers the outage.

## Follow-up: the same IDs without the system shard

A failed refresh refused nothing. With the system shard killed, the same script read 8 of the new tenant's 16 collections with the old key.

After a failed refresh the gateway now needs one of two proofs, and answers 503 without one:

1. The collection's data shard reports how long ago its leader last created a collection with an ID of version 4, or loaded a checkpoint.
   If the tenant cache is newer than that, it has no key of an earlier incarnation. The time is local to the replica, so no replicated state changed.
   A leader of an earlier release refuses the read, which counts as age 0. Like `--key-cache-timeout`, this relies on the rate of monotonic clocks.
2. The tenant's catalog has not deleted the key's incarnation. In every release that deletion precedes the reuse of the name.
   This result is not cached: a live tenant could otherwise confirm the ID for the deleted one.

The catalog alone was rejected, because the cell of the system shard also has catalogs: their tenants would lose older collections in healthy cells.

**Tests.** `TestStaleKeyIsRefusedForVersion4IDOfSuccessor` and `TestVersion4IDRequiresTheCatalogOnlyIfItMayBeNewerThanTheTenantCache`.

**Cost.** None while the system shard answers. Without it, the first use of an ID of version 4 costs one read of its data shard. If that proves nothing,
each request costs that read and one of the catalog, and gets 503 while the catalog is unavailable too.

### That cost, as observed

An independent test of the fix reproduced the 503 (`old_collections_need_catalog_after_restart.py`), which [B54](b54-old-collections-need-catalog.md) fixes with the last option below. The system shard's cell was down, and the
other cell's nodes restarted one at a time. Of the collections from `e462288` that the admin key could read, 11 of 18, 8 of 17 and 6 of 14 refused their tenant's key.
`4c73e20` served them, until `--key-cache-timeout`. A restart resets the age of the first proof, and the catalogs of the second were in the failed cell.

These options were rejected by reasoning, because a 503 is better than access to another tenant's data.

| Option | Why not |
|---|---|
| Keep no time at a restart | The successor's collection may have been created just before it |
| Store the creation time in the checkpoint | A replica of an earlier release creates collections without updating it, and passes the stale value on in snapshots. A wall-clock time would also make the proof depend on synchronized clocks |
| Use the shard time of the checkpoint, or of the collection's last flush | A recent checkpoint or flush proves nothing, and an empty collection has no flush |
| Skip the proof if the last map has no node of an earlier release | That map is as stale as the tenant cache, so such a node may have started since |
| Fetch every shard's version 4 IDs in advance | Safe, but each query node needs a new background read of all shards, and memory for every such ID |
