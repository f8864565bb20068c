# B46: a read that needed more blocks than the disk cache holds always failed

**Found by** an independent test of query nodes (`text_filter_beyond_disk_cache_fails.py`).

**Symptom.** With 96 MB of documents and a disk cache of 32 MiB, every request with `where_document` got 503.

**Cause.** A read fetched all its blocks before it used them, and no block of an open file is evicted. Each retry began with empty files, and filled them again.
The same held for a metadata key without postings, a long `$in` of strings, a rerank, a large result, the fold of a logged delete filter, and the vectors of a segment under 4,096 rows.

**Fix.** Once the cache is full, the read downloads and verifies its remaining blocks on the heap, in windows of 16 MiB that count as its request's memory. When it ends, it frees
cache space as before. The vectors of a segment without an index go straight to the heap if the cache has no space for that segment.

**Tests.** `TestOneReadMayExceedTheDiskCache`, `TestConfirmedPostingsMayExceedTheDiskCache` and `TestSearchedVectorsMayExceedTheDiskCache`. A run of the table's model tests with the bypass forced on showed that a first version failed on the postings of
a segment on the heap; `TestBypassReadsPostingsOfASegmentOnTheHeap` keeps that case.

**Cost.** One more allocation per read, not measured. The script's scans take 0.6 to 2.4 s on a shared machine. A result beyond the cache is downloaded twice, because it is measured before it is allocated.
Each such read still empties the view's cache files. The view's next reads waited for those that were running: see [B56](b56-reads-wait-for-scans.md).

**Rejected.** Streaming every column whose segment cannot be downloaded whole would slow the scans that fit the cache today, and fail them in a store outage.

**Remaining limits.** By reading: a view's IDs and vector codes must fit the cache, and so must the blocks of the small values that one batch of updates inherits. Seen in a test with a cache of 1 MiB:
if one request of that fold exceeds the whole cache, no file is retired and reads fail. A request is at most 4 MiB.

Queries with many vectors still reached their deadline: see [B55](b55-queries-with-many-vectors.md).
