# B40: the upload limit stayed at 2 after one outage

**Found by** an independent test of the second fix of [B11](b11-saturated-store.md), `upload_limit_stays_low_after_outage.py`. With 1 MB/s per
connection, one outage of 12 s led to hundreds of refused writes and tails of 130 s. `e462288` refused none.

**Cause.** Every timeout started a backoff of 5 minutes. In it, an 8 MiB part that took 8.4 of its 11.4 s lowered the limit even at the baseline rate.

**Fix.** A first timeout counts as an outage. The limit then doubles in each round until an upload is slower than the baseline. Only a timeout
after the recovery from another starts the backoff, in which the limit still returns to the highest concurrency that succeeded between the two.
An only compactor also [skips the longest suspension](b41-stalled-upload-delays-small-flushes.md). The script's oldest tail is now 57 to 59 s on three busy cores.

**Tests.** `TestUploadLimitRecoversFromOutages` fails without the fix. `TestRepeatedTimeoutsStopTheGrowthOfTheUploadLimit` covers saturation.

**Cost and limits.** A link that saturates between two doublings has one more round of timeouts. A second outage before the limit has grown
again keeps it that low for 5 minutes.

**Rejected.** Completions during a timeout do not distinguish saturation from an outage, because uploads that share a link evenly all time out together.
