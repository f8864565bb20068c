# Q10: a slow search restarted at every flush

Found by an independent test of searches, by a model. Beside a bulk load, a request of 4 s on a partitioned collection always got 429.

Its steps read the partitions at one offset. A partition's swap to flushed segments ends its history, so the next step failed, and the request began again.

After 250 ms, a search's steps lease their offset until the deadline. A swap keeps the table's previous version for such a lease, as for a running read. The flag is a bit that an earlier release takes for part of a size.
Delaying the swap was tried first. It failed whenever a later read needed the segments, because the log had dropped their batches.

The cost: replaced rows and segments stay for up to 10 s, outside the budget.

Test: `query` `TestSlowSearchKeepsItsOffsetAcrossFlushes`. All 12 requests of three runs of the script succeeded.

## Evicted views

A later independent test, by a model, got 503 "read offset is no longer retained" for 2 of 9 searches beside a bulk load, with a query cache of 256 MiB.
A lease belongs to a table, so the eviction of its view drops it. If another read then loads the view from a newer manifest, the search restarts, and its fifth attempt is the last.

The memory budget now evicts no partition for 1 s after a step that has leased it. Pinning it for the whole lease was rejected: that lasts until the deadline, also if the search ends after 300 ms,
so searches of many collections would keep 10 s of loads above the budget.

Test: `TestSlowSearchKeepsItsViewsBetweenItsSteps` fails without the fix. The first script was run with a query cache of 128 MiB and six requests of 3 s, in three alternating runs each on a shared machine.
Before, each run had one failed request and 2 to 5 restarts. After, none had either. The 503 among those failures named a split, so they may not all have been evictions.

The cost: such partitions can exceed the budget for 1 s after their last step, and each step starts one timer per partition.

## A full disk cache

A read that had bypassed the full disk cache evicted idle views afterwards, also those between two steps of a search. That read has its result already, so it now skips them, as it skips pinned views.
`TestSlowSearchKeepsItsViewsBesideReadsThatBypassTheDiskCache` fails without the fix. The cost: other reads can bypass the cache until 1 s after the search's last step.

Real processes did not show this case. With disk caches of 40 to 128 MiB, and scans of 4 to 10 other collections that caused 27 to 53 evictions, none of 18 requests restarted before the fix, and none of 6 after it.

## What remains

A read that fails on a full disk cache still evicts such a view, because its retry needs the space. A view that must reopen its files drops the versions that it keeps for leases.
The disk cache can thus still restart a search, and so can the budget if a node waits over 1 s for the next step. `TestKnownIssueSlowSearchFailsIfItsViewsAreEvictedBesideFlushes` removes the views itself.
Whether evictions also explain 2 of 11 failures beside updates, with 512 MiB, is unconfirmed.

A split also restarts a search, and so does a flush during a slow first step, which takes no lease: `TestKnownIssueSlowSearchRestartsAfterASplitOrAnEarlyFlush`.
The latter happens once, because the next attempt leases from its first step.
