# E16: a flush without the disk cache held all updated rows in memory

**Found by** an independent test of operations (`uncached_drain_holds_all_updated_rows_in_memory.py`).

**Symptom.** One metadata update of 900 records with documents of 1 MB took a server with a budget of 256 MiB to 1.1 GiB.

**Cause.** Such a flush maps segments in anonymous memory, and the fold fetched every inherited value into that mapping.

**Fix.** The fold leaves inherited documents and URIs of 1 KiB or more unfetched. The writer reads them in windows of 16 MiB, with 32 concurrent
streams, because one stream would read scattered rows one request after another. The script now peaks at 361 to 414 MiB.

**Test.** `TestStreamedFlushDoesNotRetainInheritedDocuments` also requires the same output as with the cache. That caught a first version, which
wrote zeros when the streamed segment was only looked up and not merged.

**Cost.** The flush fetches the value positions of each segment that it inherits from.

**Still open.** Inherited vectors, metadata and shorter documents stay in the mapping, in blocks of 16 KiB. So does everything if the flush has
a logged filter, which can read the documents. The fold needs the metadata, and the index build reads vectors several times.
