# E16: a flush without the disk cache held all updated rows in memory

**Found by** an independent test of operations (`uncached_drain_holds_all_updated_rows_in_memory.py`).

**Symptom.** One metadata update of 900 records with documents of 1 MB took a server with a budget of 256 MiB to 1.1 GiB.

**Cause.** Such a flush maps segments in anonymous memory, and the fold fetched every inherited value into that mapping.

**Fix.** The fold leaves inherited documents and URIs of 1 KiB or more unfetched. The writer reads them in windows of 16 MiB, with 32 concurrent
streams, because one stream would read scattered rows one request after another. The script now peaks at 361 to 414 MiB.

**Test.** `TestStreamedFlushDoesNotRetainInheritedDocuments` also requires the same output as with the cache. That caught a first version, which
wrote zeros when the streamed segment was only looked up and not merged.

**Cost.** The flush fetches the value positions of each segment that it inherits from.

**Metadata.** An independent test of this fix reached 755 MiB with a budget of 160 MiB by updating records with 1 MB of metadata (`uncached_flush_holds_inherited_metadata.py`).
The fold now only collects the patches of such metadata, and the writer merges them into the streamed value (`TestStreamedFlushDoesNotRetainInheritedMetadata`).
The writer reads that metadata from the object store in each of its passes, at least three times.

**Vectors.** Updates of 12,000 records with 4,096 dimensions took 440 MiB (`uncached_flush_holds_inherited_vectors.py`). The writer now
reads inherited vectors in windows, and only their blocks (`TestStreamedFlushDoesNotRetainInheritedVectors`). It repeats that for each pass of the
index build, up to five times.

**Limit.** A flush with a logged filter still keeps the documents and metadata, because the filter can read them.

**Open.** The script still peaks at 239 to 265 MiB, above its limit of 187 MiB. A heap profile shows upload buffers, the index, its sample and garbage, because
a heap grows by 256 MiB before a collection. With `GOGC=10` the peak fell from 345 to 143 MiB, and with 36,000 records from 992 to about 480 MiB.

**Undone: the release of small values.** The fold fetched the blocks of values below 1 KiB for 1,024 operations at a time, and released them above 32 MiB. An
independent test (`uncached_flush_refetches_released_blocks.py`) showed that updates in random order then took 83 to 129 s instead of 20 s, because the fold downloaded
the same blocks repeatedly, in small requests. Releasing each block only once still took 74 and 90 s. A flush that exceeds its timeout never commits, which is worse
than the memory, so those blocks stay in memory again. `TestStreamedFlushFetchesEachBlockOnce` fetched 278 MB of a segment of 48 MB with the release.

**Small values, second fix.** Before the fold, the compaction now collects every small value that its records can inherit, and copies them in one ascending pass with
the existing `ValueReader`. It downloads each block once, in any order of updates, and retains none. The fold still fetches a value that the pass has not read, so the
output does not depend on it. In `uncached_flush_refetches_released_blocks.py`, three runs each on a shared machine, the peak fell from 728 to 818 MiB to 374 to 405 MiB,
and the time from 20 to 41 s to 8 to 30 s. `TestStreamedFlushDoesNotRetainTheBlocksOfSmallValues` fails without the pass. Each partition parses the flush's batches once more.

**Tried for the rest.** In `uncached_flush_holds_inherited_vectors.py` the flush's live heap is 75 to 90 MiB, of which the index has 30. A merge that follows at once has
up to 204 MiB. No setting met the limit of 187 MiB, in three runs each, so none was kept:

| Change | Peak, MiB |
|---|---|
| A minimum heap growth of 48 MiB instead of 256 | 202 to 328 |
| Also a readahead of 16 MiB instead of 64 | 203 to 254 |
| Only `GOMEMLIMIT=150MiB` | 208 to 232 |

Only the index grows with the vectors, at 5/32 of their size. Streaming it would need further passes over the object store, because its header and its order depend on
all rows. That was not attempted.

**The budget.** A flush reserved memory by the size of its log, and a drain of delta segments reserved none. Both now reserve the index of every vector that they may inherit.
A job whose inputs exceed the disk cache also uploads two parts at a time instead of eight, and a process without a heap budget then collects after 10% of growth.

| Updated vectors | Peak before, MiB | After |
|---|---|---|
| 187 MiB | 272 to 274 (3 runs); 266 to 373 with five scripts at once (4 runs) | 163 and 166; 174 to 235 with five at once (8 runs) |
| 562 MiB, with five scripts at once | 455 | 239 and 251 |

So the script still fails on a busy machine. In the passing runs the heap stayed below 95 MiB; the rest includes 32 MiB of the cache's overflow memory.

**The buffers.** A flush that has fewer bytes in the log than it indexes vectors, and whose collection exceeds the disk cache, now also reserves 200 MiB for each of up to two builds. That bounds how many run at once, and does not
shrink one: the script peaked at 171 and 170 MiB.

**Mixed flushes.** That condition exempted a flush of mostly inserts, and one of upserts that have new vectors and inherit their documents. It is removed, so every drain of a collection beyond the disk cache reserves the buffers
(`TestFlushThatInheritsNoVectorsReservesItsBuffers` failed before). No run on real processes has shown such flushes above the budget.
The cost is fewer concurrent flushes in the bulk load of such a collection: with 4 processors and 768 dimensions, about two instead of four, by arithmetic. In three alternating runs on four cores, with S3's latency and a disk cache of 256 MiB,
800,000 upserts took 22.5 to 23.6 s before and 19.6 to 22.6 s after. The compactor peaked at 923 to 1,043 MiB and at 933 to 1,005 MiB. A larger or faster load was not measured.

**The script's size.** It updated 12,000 records at `7af6b8b`, and now 8,000. Its limit is the size of the vectors, so the smaller one is stricter. In three alternating runs each, 12,000 records peaked at 160 to 164 MiB, below their 187 MiB,
and 8,000 at 145 to 153 MiB, above their 125 MiB. Only the buffers remain, and only 8,000 records show them, so that size stays. `TestStreamedFlushDoesNotRetainInheritedVectors` covers the original bug.
