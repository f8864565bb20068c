# B64: a saturated link stopped medium flushes

**Found by** a measurement during the fix of [B60](b60-small-flushes-wait-behind-medium-ones.md). In `saturated_link_stops_medium_flushes.py`, 30 flushes of 1.8 MB share 650 KB/s.
After 200 s, 100 MB had been uploaded, 48 jobs had failed, and all 55 MB were still in the log.

**Cause.** Each read of an upload's body restarts its stall timeout. But the kernel accepted about 4 MB at once, so the timeout applied to the whole transfer, and uploads
were canceled while they made progress. A closed socket also still sends its buffer, which competes with the retry. The upload limit of [B11](b11-saturated-store.md) cannot fall below 2.

It is open. Its expected failure uses 30 flushes of 230 KB at 300 KB/s.

**Tried, and undone.** In `6859208`, `TCP_NOTSENT_LOWAT` limited a connection's unsent bytes to 64 KiB, so that the reads followed the link. The script's flushes then completed in 90 s.
But the timeout had also moved jobs away from one compactor with a slow link (`slow_store_link_keeps_indexed_flush.py`), so a compactor that uploaded under 16 MiB in 20 s released each task once.
An independent test showed that two equal compactors with 0.8 to 1.5 MB/s each then released almost complete flushes, and a load that they had sustained got 429
(`equal_compactors_release_progressing_flushes.py`). That rule counted only whole parts. The socket option with a release only to a faster compactor is untried.

**Also tried,** beside that option: a separate limiter for uploads of 32 to 256 KiB. With 60 flushes of 230 KB at 300 KB/s, 17 instead of 3 collections were indexed after 124 s. It was not kept,
because it did not fix that case, and a high latency would lower the concurrency of all small flushes.

Keeping a doubled timeout for later requests was rejected, because it would also grow during an outage, and delay the recovery.
