# B64: a saturated link stopped medium flushes

**Found by** a measurement during the fix of [B60](b60-small-flushes-wait-behind-medium-ones.md). In `saturated_link_stops_medium_flushes.py`, 30 flushes of 1.8 MB share 650 KB/s.
After 200 s, 100 MB had been uploaded, 48 jobs had failed, and all 55 MB were still in the log.

**Cause.** Each read of an upload's body restarts its stall timeout. But the kernel accepted about 4 MB at once, so the timeout applied to the whole transfer, and uploads
were canceled while they made progress. A closed socket also still sends its buffer, which competes with the retry. The upload limit of [B11](b11-saturated-store.md) cannot fall below 2.

**Tried, and undone.** In `6859208`, `TCP_NOTSENT_LOWAT` limited a connection's unsent bytes to 64 KiB, so that the reads followed the link. The script's flushes then completed in 90 s.
But the timeout had also moved jobs away from one compactor with a slow link (`slow_store_link_keeps_indexed_flush.py`), so a compactor that uploaded under 16 MiB in 20 s released each task once.
An independent test showed that two equal compactors with 0.8 to 1.5 MB/s each then released almost complete flushes, and a load that they had sustained got 429
(`equal_compactors_release_progressing_flushes.py`). That rule counted only whole parts. The socket option with a release only to a faster compactor is untried.

**Also tried,** beside that option: a separate limiter for uploads of 32 to 256 KiB. With 60 flushes of 230 KB at 300 KB/s, 17 instead of 3 collections were indexed after 124 s. It was not kept,
because it did not fix that case, and a high latency would lower the concurrency of all small flushes.

Keeping a doubled timeout for later requests was rejected, because it would also grow during an outage, and delay the recovery.

## Partly fixed: retries sustained the overload

**Cause.** A trace of all attempts showed six uploads of 230 to 700 KB that timed out together, and started again at the same concurrency. The first failure was
usually that of a larger one, which canceled the others. A limiter for small uploads alone therefore saw no failure, and failed the script again.

**Fix.** Connections close with a reset (`SO_LINGER` 0), which discards a canceled upload's unsent bytes. After an upload of 32 KiB to 2 MiB has timed out in its
last attempt, all uploads of those sizes share a congestion window. It starts at one, and each success raises it. If an upload also times out alone, the window is removed,
so that the uploads of an outage do not fail sequentially. No timeout changes, and no job is released.

| 30 flushes | Before | Reset only | Both |
|---|---|---|---|
| 230 KB at 300 KB/s | 4 indexed after 81 s | 7 after 81 s | All after 50 to 66 s, in six runs |
| 1.8 MB at 1.1 MB/s | 7 after 132 s | All after 116 s | All after 106 s |
| 1.8 MB at 650 KB/s, after 200 s | 55 MB in the log, as above | 22 MB | 18 MB |

**Tests.** `TestRepeatedUploadsCompleteOnASaturatedLink` and `TestClosedConnectionIsReset` fail without the fix. `TestCongestionWindowOpensWithoutCongestion` bounds the cost.

**Cost.** After an outage, 40 such uploads take up to 6 rounds, or 14 if each takes over a third of its timeout. After the store was paused for 35 s, 60 tails were flushed in 1.0 s instead
of 0.8 s. The store sees a reset also when an idle connection closes. On a saturated link the window grows until uploads time out again, so about half of the bytes are repeated.

**Open.** Two uploads above 2 MiB always run together (`saturated_link_stops_large_flushes.py`, which replaces the script with 230 KB). They are outside the window,
because small flushes would wait behind stalled parts again ([B41](b41-stalled-upload-delays-small-flushes.md)).

**Cost after an outage.** An independent test stalled PUTs for 30 s, and then gave them a fixed latency (`congestion_window_delays_flushes_after_outage.py`). With 1.3 s, the median time until a flush was 18 s
instead of 10 s. With 5 s, 49 of 120 collections were flushed after 90 s, instead of all. The window stays, because flushes on a saturated link made almost no progress without it.

## Fixed: timeouts follow progress

`TCP_NOTSENT_LOWAT` is back, now that a slow compactor's job [moves only to a faster one](b44-slow-compactor-keeps-flushes.md#fixed-compactors-report-their-rates). One `overload.Window` per size class replaces
the limiter and the congestion window, and can fall to one upload. In one run of the script, all five collections were indexed after 65 s without a failed job.
`TestPartsCompleteBehindASlowBufferingProxy` covers a path that hides progress. The script with a fixed latency after an outage was not kept, and that case was not repeated.
