# B24: a node gave up its only complete copy during a store outage

**Found by** independent tests of compaction and of cut links.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `failed_merge_erases_cached_segment.py` | A server's queries got 503 after a merge had failed | The merge marked its cached inputs obsolete before its upload and commit | That optimization is gone. The change feed removes them after the commit | `TestUncommittedMergeKeepsItsCachedInput` |
| `store_outage_during_download_fails_warm_queries.py` | 177 of 248 queries of a collection in memory got 503 | After any failed download, the view swapped its rows for the incomplete segment | It keeps them if the store failed or is stalled, and also keeps the inputs of a merge | `TestViewKeepsItsRowsIfTheStoreFailsDuringADownload` |

A view still swaps after 8 s of a download that makes progress, which bounds its memory in a bulk load.

**Cost.** The inputs of a merge stay in a compactor's cache until it next reads the change feed. Not measured.
