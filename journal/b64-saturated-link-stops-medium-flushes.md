# B64: a saturated link stopped medium flushes

**Found by** a measurement during the fix of [B60](b60-small-flushes-wait-behind-medium-ones.md). In `saturated_link_stops_medium_flushes.py`, 30 flushes of 1.8 MB share 650 KB/s.
After 200 s, 100 MB had been uploaded, 48 jobs had failed, and all 55 MB were still in the log.

**Cause.** Each read of an upload's body restarts its stall timeout. But the kernel accepted about 4 MB at once, so the timeout applied to the whole transfer, and uploads
were canceled while they made progress. A closed socket also still sends its buffer, which competes with the retry. The upload limit of [B11](b11-saturated-store.md) cannot fall below 2.

**Fix.** `TCP_NOTSENT_LOWAT` limits a connection's unsent bytes to 64 KiB, so the reads follow the link. The script's flushes now complete in about 90 s,
of which the transfer needs 85 s, and no job fails. Ten flushes at 250 KB/s also complete without a failure.

That alone caused a regression, because the timeout had also moved jobs away from one compactor with a slow link. In `slow_store_link_keeps_indexed_flush.py`, a flush took over 70 s
instead of 11 s. A compactor that uploads less than 16 MiB in 20 s therefore releases the job, but each task only once. That flush now takes 21 s.

**Tests.** `TestBodyReadsFollowTheProgressOfASlowUpload` fails without the socket option, and `TestSlowCompactorReleasesAnIndexedFlushOnce` without the release.
`TestSuccessiveMergesAreEachReleasedOnce` covers the identity of a task.

**Cost.** If all of several compactors are slow, each discards one attempt, and a released flush is uploaded as a delta before it is indexed. With two compactors and two shards on
the script's link, the tails were flushed after 139 s and indexed after 379 s. Four concurrent uploads over loopback reached 658 to 1,069 MB/s instead of 931 to 1,226 MB/s
(three alternating runs on a shared, busy machine).

**Tried.** A separate limiter for uploads of 32 to 256 KiB. With 60 flushes of 230 KB at 300 KB/s, 17 instead of 3 collections were indexed after 124 s. It was not kept,
because it did not fix that case, and a high latency would lower the concurrency of all small flushes.

**Open.** That case remains; at 650 KB/s it passes. Progress is visible only in steps of 256 KiB, and not at all behind a proxy that buffers whole bodies.
Keeping a doubled timeout for later requests was rejected, because it would also grow during an outage, and delay the recovery.
