# B41: a stalled upload delayed small flushes

**Found by** an independent test of the second fix of [B5](b5-failing-compactor-keeps-jobs.md), `stalled_upload_cancels_other_flushes.py`. At 300 KB/s
per connection, beside two flushes of 12 MB, small collections waited for over 45 s. `e462288` flushed each within 7 s.

**Cause.** The large parts held all upload permits. Their timeout canceled the queued small uploads, and started the longest suspension.

**Fix.** One permit outside the limit is reserved for uploads of up to 2 MiB. A stall cancels only uploads above a quarter of its size. A compactor
that is alone in the placement map takes the ordinary backoff, because no other one can take its jobs. In three runs, 73 of 75 small collections
were flushed within 7 s, and the others within 24 s.

**Tests.** `TestSmallUploadDoesNotWaitBehindStalledParts`, `TestStalledUploadDoesNotDelaySmallFlushes`.

**Cost and limits.** A saturated link carries one more small upload. If several compactors all have slow connections, each still pauses for 15 s after
a stall. A small tail that shares a pack with a large one fails with it.

## Fixed: a window per size

Uploads within a factor of 4 in size now share a window, and the response timeout follows the last upload's time per byte. The reserved permit is deleted.
In one run of the script, all 25 small collections were flushed in 6 s. Merges have their own estimate, so the first large merge still timed out.

## Fixed: a pack per size class

A pack commits after its slowest part, so a small tail still waited for, and failed with, a large one of its shard. Since `e52e0a3e`, a task of 4 MiB or more shares
its pack only with such tasks (`TestSmallTasksDoNotShareAPackWithLargeTasks`).

**Cost.** A shard with both classes due runs two jobs instead of one: one more PUT, acquisition and commit. For flushes by age that is at most four times per `--flush-age`, or
5,760 PUTs per shard and day at the default. This is computed, not measured.

That commit left two faults:

| Fault | Fix | Test |
|---|---|---|
| When a large merge was deferred, its collection's small concatenation joined the pack instead. That claimed the inputs and lowered the segment count, so the merge was no longer due | A deferred merge excludes its partition's alternatives | `TestConcatenationDoesNotReplaceADeferredMerge` |
| Rewrites of packs still mixed the classes | They are separated too, except the tasks of one failing collection, which share a backoff | `TestRewritesOfOnePackAreSeparatedBySizeClass` |
