# Q10: a slow search restarted at every flush

Found by an independent test of searches, by a model. Beside a bulk load, a request of 4 s on a partitioned collection always got 429.

Its steps read the partitions at one offset. A partition's swap to flushed segments ends its history, so the next step failed, and the request began again.

After 250 ms, a search's steps lease their offset until the deadline. A swap keeps the table's previous version for such a lease, as for a running read. The flag is a bit that an earlier release takes for part of a size.
Delaying the swap was tried first. It failed whenever a later read needed the segments, because the log had dropped their batches.

The cost: replaced rows and segments stay for up to 10 s, outside the budget. A split still restarts a search once, and so can a flush during a slow first step.

Test: `query` `TestSlowSearchKeepsItsOffsetAcrossFlushes`. All 12 requests of three runs of the script succeeded.
