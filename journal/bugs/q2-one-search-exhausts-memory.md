# Q2: one search of 2 KB took a query node past 4 GiB

**Found by** an independent stress test, by a model.

**Symptom.** A search with 32 `$bm25` nodes over 31,250 IDs of 4 KiB took a node from 0.4 GiB to its limit within seconds. The node's death was a transport error, so the failover sent the search to the next nodes.

**Causes.** Reservations above 256 MiB per request were granted without being counted. A search kept the list of every retriever, and each may have the size of a whole result.

**Fix.**

- A search runs one retriever at a time, or three on a large collection, copies the IDs of new candidates, and releases the lists. Each search of a request releases all but its page. Candidates with over 256 MiB of IDs get 413.
- Every reservation counts. A request above 2 GiB gets 413 at once, which causes no failover. The bytes above the 256 MiB that a request takes of its tenant's share have a limit of 1.75 GiB per node.

Charging all bytes to the share was rejected: the largest result reserves three times 256 MiB, which exceeds the share, and would leave other tenants 64 MiB.

**Failed attempt.** The first memory scope lacked its scheduler, so `RunStep` panicked in it. The reproduction of Q6 passed all the same, with status 500 for every patch.

**Tests.** `TestSearchHoldsTheListsOfFewRetrievers`, `TestReservationsAboveTheCapAreCounted` and `TestMemoryScopeReleasesOnlyItsOwnReservations`. The search now gets 200 in 2 to 3 s, at a peak of 1,080 MiB.

**Cost.** Reservations can total 2.75 GiB per node; they count a result three times. Requests above 256 MiB share their limit across tenants.
A search with more than three nodes waits for each group of three.

**Q22, a regression.** An independent test of this fix, by a model, sent six concurrent queries with results of 240 MB. One got 429 at once (2 of 2), where `7af6b8b` answered all, because the limit on excess memory never waited.
A request now waits for a holder that is running. If all holders wait, one may exceed the limit by 1 GiB, so reservations can total 3.75 GiB (`TestLargeReservationsWaitForEachOther`). Six such queries of documents did not show the bug again, so only that test covers it.

The same row had `$bm25` beside updates of long documents: the builder of an index could not wait for memory while it held its slot, and got 429 at once. It now releases the slot, waits, and continues with that reservation
(`TestTextIndexBuildWaitsForMemoryWithoutItsSlot`). It still fails if it must grow after it has scored a block that the budget could not keep.

The limit per request also refused an `add` of 8 MiB with a budget of 64 MiB, for the worst case that its parse reserves (`TestResultsOfSlowReadersAreNotBuiltBeyondTheBudget`). That reservation now ends at the limit. The default budget never reached it.
