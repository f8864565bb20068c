# B33: a warm collection got 503 in a store outage once it became hot

**Found by** an independent test of recorded requests (`hot_collection_fails_in_store_outage.py`).

**Symptom.** With the store down, a third server answered 30 reads per second through the owner. At 667 per second all of its clients got 503.

**Cause.** A hot collection is read on the receiving node. A local read had no hedge after the node's first minute, so it waited for a load that could not end.

**Fix.** A local read of a collection that is not loaded, and that another node owns, is also sent to that node after 0.5 s.

**Test.** `TestFurtherReaderOfAHotCollectionUsesTheOwnerInAStoreOutage`.

**Cost.** None outside an outage. During one, those reads take 0.5 to 1 s.
