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

## Three defects of the suspension

**Found by** an independent test of the fix.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `full_bucket_suspends_deletions.py` | A bucket at its quota stayed full, because refused uploads suspended deletions too | Deletions wait only until a GET is answered, which is now sent at once | `TestRefusedUploadsDoNotSuspendDeletions` |
| `long_lease_delays_resumption.py` | With `--job-lease 30s`, the suspension lasted 90 s | It lasts at most 15 s, and a secondary polls at least every 5 s | `TestLongLeaseDoesNotExtendSuspension` |
| `server_with_slow_store_stops_cell_writes.py` | At 100 KB/s, a third of the writes got 429. Queued uploads timed out in sequence, and each suspension ended before the secondary polled | An upload that fails after 5 s or more, in which the compactor completed fewer bytes than its size, starts the longest suspension and cancels the uploads of all flushes | `TestStalledUploadReleasesQueuedFlushes` |

**Cost and limits.** One such timeout stops a compactor's flushes for 15 s, also if it is the only compactor, or if only one striped
endpoint has failed. A compactor with a slow link still acquires flushes after each suspension, and holds them until the first upload
times out. Requiring a successful probe upload was rejected: a single compactor on a slow link would never run the small jobs that it can complete.

The cancellation and the suspension of an only compactor caused [B41](b41-stalled-upload-delays-small-flushes.md).
