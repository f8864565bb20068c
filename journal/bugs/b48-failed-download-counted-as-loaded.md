# B48: a split or a move gave up a complete view after a failed download

**Found by** an independent test of the fix of B24.

| Script | Symptom | Test |
|---|---|---|
| `split_in_store_outage_drops_complete_view.py` | Two minutes into a store outage, the node dropped the parent of a split, and 70 queries got 503 | `TestSplitKeepsItsParentIfTheStoreFailsDuringTheDownload` |
| `slice_moves_to_node_without_its_download.py` | A slice moved to a node whose download had failed. No query failed in that run | `TestLoadPartitionsReportsAFailedDownload` |

**Cause.** `loadAndDownload` ignored every error of the download. A download that failed quickly counted as complete. One that failed slowly was repeated until the timeout of the split, which was final.

**Fix.** It returns a failure of the object store, and still ignores a full disk cache. The timeout of a split is not final while the store is stalled.

**Cost.** During an outage the parent's rows stay in memory, for at most 1.5 million further records. A node with an incomplete download does not report its slice as warm.
