# B5: a server without the object store kept its flushes

**Found by** an independent test of compaction, `server_without_store_stops_cell_writes.py`. With one of three servers cut off
from the store, tails waited 120 s, all WALs filled, and a third of the writes got 429.

**Cause.** The backoff belonged to the collection. When it ended, the failing primary polled within 250 ms and the secondary
within 5 s. Nothing counted a compactor's failures.

**Fix.** After a failed upload a compactor acquires nothing for a backoff of up to three leases, and then until a GET is answered.
The backoff covers a store that refuses only writes. A failed deletion job suspends that shard's deletions in the same way. For
other faults of one compactor, the leader offers every second attempt at a merge to the secondary first, from the third failure
on. No replicated state changes.

**Tests.** `TestJobsLeaveAPrimaryThatFailsThem`, `TestFailingMergeIsOfferedToTheSecondary`. The script can cut the connection
before the restarted server's compactor is authorized to write, and then passes without the fix.

**Cost and limits.** One failed upload stops a compactor's acquisitions for 0.5 s, and repeated ones for 15 s. A shard still has
only one secondary. Demoting the failing compactor to a secondary was rejected: the job is overdue, so it would still win half of
the attempts.

With the cut delayed by 15 s, the script got 916 refusals and a tail of 121 s before the fix, and none and 67 s after it.
