# B20: reads that fit the disk cache got 503

**Found by** an independent test of the read path.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `idle_views_fill_disk_cache_and_fail_reads.py` | A read of 60 MB failed with a cache of 128 MiB and no other request | Each of five attempts evicted one idle view, whatever its size | Idle views are evicted until all open files fit | `TestReadEvictsAsManyIdleViewsAsItNeeds` |
| `small_updates_block_reads_beyond_disk_cache.py` | Every read failed for minutes after 200 small updates | The fold filled the cache with inherited blocks. The view was then discarded with its folded rows, and began again | The table reopens its files and keeps its rows. It folds smaller groups afterwards, and copies inherited values of up to one block to the heap | `TestUpdatesThatReadMoreThanTheDiskCacheAreFolded`, `TestReopenedTableKeepsItsFoldedRows` |

Reading inherited values past the cache was considered. It would not have sufficed, because the next search that fills the cache would discard the folded rows again.

**Cost.** A collection that is larger than the whole cache evicts every idle large view when it fills the cache. In the script, the fold takes about 30 s, and the three reads of that time get 503.

**Large documents.** An independent test of this fix blocked all reads again with documents of 20 KB (`updates_of_large_documents_block_reads.py`), because the reopened table fetched all inherited values
above one block at once. After a reopening or a new manifest, an inherited document or URI of any size now keeps only its position. A read fetches it like a value of a segment's row
(`TestReopenedTableFetchesInheritedDocumentsOnlyForAReadOfThem`), so its first read may wait for the object store.

**Large metadata and vectors.** `updates_of_large_metadata_block_reads.py` showed the same for metadata of 20 KB. The reopened table fetched all
inherited metadata and vectors above 16 KiB at once, because folds, filters and searches read them without a fetch. One update of many records also
failed at any value size, because a fold fetched a whole batch's values together.

A table that has filled the disk cache now defers all inherited values from 1 KiB, and vectors above 1,024 dimensions: it keeps their position, and folds
without reading them. A filter evaluates such a row on its patches if they have the key, and otherwise on the postings of its segment. A search scans it
in the vector index of its segment. The row then needs the same blocks as before its update. This replaces the copies on the heap. Copying all values
was rejected, because it would turn a full disk cache into an out-of-memory kill.

Tests: `TestInheritedValuesMayExceedTheDiskCache` failed before. `TestRandomOperationsOnReopenedTableMatchModel` and `TestDeferredMetadataCanLoseAllKeys`
check the results.

The cost, for such tables only, is one lookup per unflushed row in each search and metadata condition. A result can wait for the object store, and must fit
the disk cache, like one of flushed rows.

**Vectors of up to 1,024 dimensions.** A third independent test (`update_of_narrow_vectors_blocks_reads.py`) updated the metadata of 5,000 records of 768 dimensions in one request.
With a cache of 32 MiB, every read got 503 until the update was indexed. Only vectors that a memtable can alias were deferred, so the fold still fetched the others for the whole batch.
Now vectors of any dimension are deferred, and the memtable stores zeros for those that it cannot alias. The case `unaliased_vectors` of `TestInheritedValuesMayExceedTheDiskCache` failed before, and
`TestRandomOperationsOnDeferredUnaliasedVectorsMatchModel` checks the results. The cost above now applies to these vectors too; it was not measured.
