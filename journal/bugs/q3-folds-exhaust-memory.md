# Q3: counts of patched forks took a query node past 4 GiB

**Found by** an independent stress test, by a model.

**Symptom.** After a patch of 40,000 records and 64 forks, one `count` of each fork took a node with a budget of 1 GiB past 4 GiB within seconds, again after each restart.

**Cause.** An update copies what it inherits from the replaced row, so 1 MB of log added over 100 MB to a view. Nothing limited the folds, and their views are pinned, and charged only afterwards.

**Fix.** A barrier that expects to add 8 MiB to its collection takes capacity from a limiter of half the budget, until its last page. The estimate counts the log's bytes, and 8 KiB per update or upsert in the log or in a delta segment.
A collection takes at most a quarter of the capacity, and a tenant three quarters.

**Failed attempts.** Admitting each view after the load of its segments still reached 4 GiB: the forks had 8 partitions each, and the 480 waiting ones pinned 1.5 GB of segments. A read also pins its finished partitions until the last is ready.
The wait now precedes the load, and the partitions of a collection share one admission. An estimate from the log alone passed the reproduction, but reached 4 GiB once the patch was flushed to deltas.
With one limiter, four cold collections held all capacity during an outage of the store, and reads of a collection in memory got 429 after 1,100 upserts. An independent test, by a model, found that.
Folds that load from the store now have a second limiter of the same size.

**Tests.** `TestLargeFoldsOfOneTenantTakeTurns`, `TestPartitionsOfACollectionAreAdmittedTogether`, `TestColdFoldsDoNotBlockOtherFoldsDuringAStoreOutage` and `TestDeltasAreEstimatedByTheRowsThatTheyCopy`. The peak is 1.2 to 1.4 GiB. On five cores, a third to two thirds of the counts get 200, and most others 429.

**Cost.** A tenant folds as few as three large collections at once on a node. A fold that waits for the log or the object store keeps its capacity.

**Not covered.** The fold of one collection has no limit of its own. Assigned loads, reads at an earlier token, and the page that a waiting view has already read take no capacity.

**Q23, a regression.** An independent test of the second limiter, by a model, showed its remaining case: loaded views whose rows are not cached hold the ordinary limiter during an outage of the store. Another tenant's counts took 2 to 10 s, and 0.06 s with `7af6b8b` (3 of 3).
A view with a segment that is not whole in the disk cache now uses the second limiter too (`TestFoldsOfUncachedRowsDoNotBlockOtherFoldsDuringAStoreOutage`). The counts take 0.02 s at most in three runs.
In an outage, a large fold of such a view waits behind the stalled ones, also if it replaces no uncached row.
