# Q10: a slow search restarted at every flush

Found by an independent test of searches, by a model. Beside a bulk load, a request of 4 s on a partitioned collection always got 429.

Its steps read the partitions at one offset. A partition's swap to flushed segments ends its history, so the next step failed, and the request began again.

After 250 ms, a search's steps lease their offset until the deadline. A swap keeps the table's previous version for such a lease, as for a running read. The flag is a bit that an earlier release takes for part of a size.
Delaying the swap was tried first. It failed whenever a later read needed the segments, because the log had dropped their batches.

The cost: replaced rows and segments stay for up to 10 s, outside the budget.

Test: `query` `TestSlowSearchKeepsItsOffsetAcrossFlushes`. All 12 requests of three runs of the script succeeded.

## What remains

A later independent test, by a model, got 503 "read offset is no longer retained" for 2 of 9 searches beside a bulk load, with a query cache of 256 MiB.
A lease belongs to a table, so the eviction of its view drops it. If another read then loads the view from a newer manifest, the search restarts, and its fifth attempt is the last.
`TestKnownIssueSlowSearchFailsIfItsViewsAreEvictedBesideFlushes` removes the views itself. A budget of 64 KiB gave the same error on virtual time, but took 20 s.
Whether evictions also explain the 2 of 11 failures beside updates, with 512 MiB, is unconfirmed.

A split also restarts a search, and so does a flush during a slow first step, which takes no lease: `TestKnownIssueSlowSearchRestartsAfterASplitOrAnEarlyFlush`.

Pinning a leased view against eviction was rejected, by reading. A lease lasts until the request's deadline, also if the search ends after 300 ms, so a tenant's searches of many collections would keep 10 s of loads above the budget.
A limit on those pins fails in the reported case, whose views already exceed the budget. A fix needs a message that ends a lease with its request. A flush in the first step restarts a search only once, because the next attempt leases from its first step.
