# B60: small flushes waited behind all medium ones

**Found by** an independent test of operations, `medium_uploads_delay_small_flushes.py`. At 300 KB/s per connection, after 24 flushes of 1.8 MB, flushes of
300 KB took 32 to 61 s at `--flush-age 5s`. `e462288` took 18 to 30 s.

**Cause.** Flush slots and upload permits were both granted in order of arrival, and the medium uploads also qualified for the [reserved permit](b41-stalled-upload-delays-small-flushes.md).
Each timed out once and succeeded on its retry, so the upload limit fell to 2. They held all flush slots while they waited for permits.

**Tried.** One reserved permit per size class had no effect (41 to 60 s), because the small flushes had no slot.
A further slot whose uploads needed no permit passed the script. But on a saturated link of 1.4 MB/s, that one extra upload made the others time out: 7 of 30 medium
flushes completed within 90 s, instead of all.

**Fix.** While all flush slots are busy, one further slot serves the smallest waiting flush, if it has at most 2 MiB and a quarter of the largest one's size. Its upload gets
the reserved permit first, so no more uploads run than before. The other slots keep their order, so no flush starves. The leader reports the size of the oldest due tail
in an optional field of the poll's reply; with an earlier leader the slot is unused. In three runs, 25 of 30 small flushes took 6 to 16 s, and the others 41 to 68 s.

**Tests.** `TestSmallFlushesDoNotWaitForAQueueOfLargerOnes` fails without the slot. `TestPriorityUploadsPassTheQueueWithoutMoreConcurrency` covers the permit.

**Cost and limits.** A busy compactor can run one more flush, and the reserved permit is idle for up to 2 s after that flush. A small tail that shares a pack with a larger one
still waits with it. The upload limit still grows slowly, so the medium flushes remain late.

**Open as [B64](b64-saturated-link-stops-medium-flushes.md).** With 30 flushes of 1.8 MB on a saturated link of 1.1 MB/s or less, at most 3 completed within 90 s before this fix, which does not address that.
At 650 KB/s, `e462288` also completed none.

**Rejected.** Shortest-first order in all slots would starve large tails, which retain the WAL. More slots would only raise the number of medium flushes that trigger the delay.
