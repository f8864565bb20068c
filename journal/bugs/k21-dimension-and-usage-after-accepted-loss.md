# K21: `dimension` and `records_written` were wrong after an accepted loss

**Found by** independent tests of the operator's tools and of combined features, by a model.

**Symptom.** A running query node reported the dimension of the lost period. A tenant that had written 100 records had `records_written` 200 after a shard had forgotten that it was emptied.

**Cause.** The cache of dimensions assumed that an entry is never stale. And the move of a shard's last slots passes its counts to the target, but a shard that learned of that move from the others kept them.
The same doubling needed no loss if a source received slots between the copy and the decision, because both asked separately whether the move empties the shard.

**Fix.** A catalog's read names the history, which is part of the cache's tag. That needs no cluster version. A reply without it bypasses the cache.
From `StateValidation`, a shard that has no slot left drops its counts, also before it gets new ones, and a frozen move is aborted if it starts or stops being the last one. A restore drops the counts of shards without slots.

**Rejected.** A count per slot, which multiplies the stored counts, and reading the usage from shards without slots, which backups omit.

**Tests.** `TestRunningQueryNodeForgetsTheDimensionOfALostPeriod`, `TestMoveThatItsSourceHasLostCountsRecordsOnce` and `TestMoveCountsRecordsOnceIfItsSourceReceivesSlotsMeanwhile` failed before the fix.

**Cost.** One more read of a data shard if a catalog's leader runs `7af6b8b`, or if two creations race.

**Remaining.** Until a catalog's leader has learned of the history, a lookup can still use the cache. `accept-loss` tells every node that answers before it returns.
`TestKnownIssueDimensionIsStaleUntilTheCatalogLearnsOfALoss` shows that.
A catalog's read also names the history that its reconciliation has stored, so a later leader whose node has not learned of it no longer revives the cached dimensions
(`TestReconciledCatalogEndsTheCachedDimensionsOfALostPeriod`). That needs no new cluster version, and costs nothing.

**No fix keeps the availability.** A query node and a catalog that are cut off from the data shard, the operator and the store receive the same messages whether or not a loss is accepted. So one side must wait:

| Who waits | Result |
|---|---|
| The lookup, for the data shard | [That was tried, and reverted](#removing-the-cache-failed). An expiry of the cache's entries has the same effect during an outage |
| The lookup, for a lease from the store | No lookup by name succeeds from the cache during an outage of the store |
| The data shard, until every catalog has learned of the history | After `accept-loss`, one cell that is down would stop all collections |

Each costs more than a stale field that no write relies on.

**Slots that returned.** A shard that was emptied and got some of its slots back, all within the lost period, still counted its earlier records twice. The target of a move that passes counts now stores that move's sequence.
Before it starts a history, the source learns of it, and drops its counts if it has not decided that move. `TestLostMoveCountsRecordsOnceIfSlotsHaveReturnedToItsSource` counted 6 records for 3 without that.

## Removing the cache failed

`a36082ba` made each lookup and listing ask the data shards, which alone know whether the first write still exists. That ended the stale dimension, and raised the p99 of `get_or_create` from 3.9-5.8 ms to 9.7-12.2 ms in three alternating runs.
An independent test of tenants, by a model, then found two regressions. They need only plain use or an ordinary fault, so the commit was reverted.

- **Null dimensions.** 16 clients deleted collections in name order while others listed `?limit=10`. In 404 of 417 listings, an old collection had a null dimension. The cache had hidden [that case of J25](j25-null-dimension-beside-deletion.md#a-page-with-a-limit-or-an-offset).
- **Other tenants' writes failed.** One of two cells was paused, and 2,400 clients kept listing. Each listing held 768 KiB of request memory while it waited 10 s for a data shard, and then got 503.
  Another tenant's upserts of 2 MB into the running cell waited for up to 9.8 s instead of 0.1 s, and one per run got 429. `TestListingWithCachedDimensionsReadsNoDataShard` fails without the cache.

**Rejected, by reading.** A query node could bypass its cache after it has seen a new history. But a node that only serves cached lookups contacts no data shard, so it would see none.

## E23: listings still wait for uncached dimensions

The cache has no entry for an empty collection, or for one that the query node has not described yet. A listing of those waits during the outage of a data shard, as does one that reveals an unfinished deletion.

**Cause.** A large read reserved 768 KiB for a full page before its request, and kept that whatever the page's size. By reading, `7af6b8b` does too.

**Fix.** It releases the unused part when the catalog's reply arrives, before it waits for any data shard. It keeps six times the encoded size, so no element has less than in a full page.
A listing of collections reserves its response separately, so large responses are unaffected.

**Tests.** Both cases of `TestListingsThatWaitForADataShardReserveOnlyTheirPages` fail without the fix. On real processes with one of two servers killed, 200 waiting listings of 12 empty collections reserved 157 MB before it, and 2.8 MB in each of 3 runs after it.

**Cost.** None.

**What remains.** A listing of several hundred collections still holds its pages while it waits, because they are in memory (`TestKnownIssueLargeListingsThatWaitForADataShardKeepTheirPages`).
Discarding a page after a timeout and reading it again was rejected by reasoning: the earlier pages of the listing would stay, and each slow data shard would double the reads of the catalog.
