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

**Slots that returned.** A shard that was emptied and got some of its slots back, all within the lost period, still counted its earlier records twice. The target of a move that passes counts now stores that move's sequence.
Before it starts a history, the source learns of it, and drops its counts if it has not decided that move. `TestLostMoveCountsRecordsOnceIfSlotsHaveReturnedToItsSource` counted 6 records for 3 without that.

## The cache is removed

**Symptom.** Until a catalog's leader had learned of the history, a lookup still used the cache. A rollback that starts no history would leave it stale for good.

**Fix.** Each lookup and listing asks the data shards, which alone know whether the first write still exists. `TestDimensionIsCurrentBeforeTheCatalogLearnsOfALoss` got the lost dimension with the cache.

**Cost.** A lookup is two linearizable reads again, for which [an earlier measurement](../decisions/catalog.md#the-second-read-of-a-lookup) has 35,000 to 58,300 lookups per second instead of 58,300 to 91,500.
So is the lookup in each write to a collection with a TTL. A lookup or listing waits for a data shard without a leader, as it did only for an empty or uncached collection. Each query node saves 8 MiB.

Three alternating runs of `logvec bench agents --scale 0.0005 --small-only --rate 0.01 --duration 12s --warmup 3s --servers 3 --route`, on three cores of a busy machine, had no wrong answer. Each had about 90 lookups:

| | `get_or_create` p50, ms | p99, ms | Cores of the servers |
|---|---|---|---|
| With the cache | 1.1; 0.9; 1.0 | 4.1; 3.9; 5.8 | 0.67; 0.54; 0.60 |
| Without | 1.3; 1.1; 1.2 | 9.9; 12.2; 9.7 | 0.61; 0.54; 0.68 |

**Rejected, by reading.** Data shards that wait for all catalogs before a history, and a lease on the history from the object store. Both add a mechanism, and miss a rollback without a history.
