# B33: a warm collection got 503 in a store outage once it became hot

**Found by** an independent test of recorded requests (`hot_collection_fails_in_store_outage.py`).

**Symptom.** With the store down, a third server answered 30 reads per second through the owner. At 667 per second all of its clients got 503.

**Cause.** A hot collection is read on the receiving node. A local read had no hedge after the node's first minute, so it waited for a load that could not end.

**Fix.** A local read of a collection that is not loaded, and that another node owns, is also sent to that node after 0.5 s.

**Test.** `TestFurtherReaderOfAHotCollectionUsesTheOwnerInAStoreOutage`.

**Cost.** None outside an outage. During one, those reads take 0.5 to 1 s.

## A second case: the owner refuses the hedge

**Symptom.** The owner shared reads with a standby that lacked the segments, and 0.2 to 0.3% of the queries got 429 after 9.8 s.

**Cause.** Only a hedge could return such a read to the owner, and a hedge has a budget and a CPU limit. A full attempt needed a successful probe of the owner, which fails while any of the owner's own store requests is stalled.

**Fix.** When a read's node fails its probe and the next node is the primary owner, the owner gets a full attempt without a probe. Ending the sharing during an outage was rejected, because warm standbys would stop contributing CPU.

**Test.** `TestSharedReadReturnsToAStalledOwnerInAStoreOutage`.

**Result.** With 60 clients for 25 s, three runs had no failure in 54,894 queries. A fourth, which shared its cores with a test suite, had 22 in 27,397, so another path to the 429 remains.
