# B47: a hot collection got 503 in a store outage on nodes with a stale view

**Found by** an independent test of the fix of B33 (`hot_collection_with_stale_view_fails_in_store_outage.py`).

**Symptom.** A collection became hot for the second time while the object store was down. Reads through the two other servers waited 10 s and got 503, although the owner had every row.

**Cause.** A local read was also sent to the owner only if the view had never been loaded. A view from the earlier hot period needed segments, because the log was truncated.

**Fix.** Every local read of another node's collection has the hedge and the failover of a forwarded read.

**Rejected.** A limit on the age of the view's last barrier. A view whose download is incomplete has recent barriers, and its searches still need the store.

**Test.** `TestFurtherReaderWithAStaleViewUsesTheOwnerInAStoreOutage`.

**Cost.** Those reads encode and decode their request, and start two timers. Not measured. During an outage they wait 0.5 to 1 s for the hedge.

**Follow-up.** An independent test of the fix paused the owner, and resumed it during a store outage (`resumed_owner_with_stale_view_fails_in_store_outage.py`).
Its own clients got 503, although the standby had every row. The owner's shortcut is removed, so every local read has the hedge, the failover and the cost above
(`TestOwnerWithAStaleViewUsesTheStandbyInAStoreOutage`).
