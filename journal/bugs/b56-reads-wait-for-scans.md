# B56: reads waited for scans that exceed the disk cache

**Found by** an independent test of [B46's fix](b46-reads-beyond-disk-cache.md) (`scan_beyond_disk_cache_fails_other_reads.py`).

**Symptom.** Beside concurrent `where_document` scans, a `count` took up to 5.9 s, and some reads without a filter got 429.
The script sometimes passes without the fix. By reading, a scan that can evict the idle neighbor retires no file.

**Cause.** A read that had bypassed the full cache retired the view's files. The next barrier reopened them, but first waited for every running read, so that
their disk space was free. All later reads waited for that barrier, which also held units of the load limiter. Before B46's fix, such scans failed early.

**Fix.** A table may have two sets of files. `ReopenSegments` opens the new set at once, and running reads finish on the retired one. Until they have,
the new IDs and codes lie in the overflow memory. Meanwhile reads bypass the cache without taking that memory or retiring more files, because either would force a third set.

**Tests.** `TestFullDiskCacheMakesNoReadWaitForAScan`, `TestReopenSegmentsWaitsOnlyForSpaceOrForAThirdSetOfFiles` and
`TestOptionalFetchGetsNoOverflowMemoryWhileARetiredFileIsOpen` each fail without their part of the fix.

**Cost.** For the rest of those reads, at most 10 s, a view's codes and its overflow memory (128 MiB at most) can exist twice, and reads cache nothing new.

**Limits.** Reads still wait while the IDs and codes are downloaded again. They also wait for running scans if those IDs and codes, and the blocks that folds and
loads need during the scans, exceed the overflow memory. Without that wait, memory would have no bound.

**Rejected, by reading.** If reads never retired files, one scan would leave the cache full of documents for as long as the view lives, and a fold would still have to wait.
Canceling the running scans would bring B46 back for concurrent ones.
