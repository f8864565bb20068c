# The hedge of a partitioned read repeated the whole read

**Found by** an independent test of [B59's fix](b59-repeated-batch-queries.md) (`hedge_repeats_partitioned_read.py`).

**Symptom.** A batch query on a partitioned collection ran twice on every partition, and could miss its deadline.

**Cause.** The node that received the hedge became a second coordinator. It sent ordinary calls to the partitions, so no node applied the limit of 50 ms.

**Fix.** Every call of such a coordinator uses the hedge method, which earlier releases also serve. The calls are still hedged and fail over:
a paused first coordinator usually owns partitions too, and the second would otherwise wait for it.

**Test.** `TestHedgeOfAPartitionedReadHasTheTimeLimit` fails without the fix.

**Cost.** If the coordinator is paused, a read that is expensive or needs large cold partitions waits for the failover, as it does without partitions.
