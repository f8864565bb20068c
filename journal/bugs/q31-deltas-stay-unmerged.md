# Q31: frequent flushes starved a merge that was handed over

**Found by** 10,000 seeds of `TestSimulation` at `8a6b6eb4`, of which only seed 484 failed, in about 4% of its runs. Two minutes after the last fault, a collection still had 69 delta segments.
On real processes with separate roles, a small collection had 54 to 58 segments 60 s after a store outage of 45 s, instead of at most 8. No answer was wrong.

**Wrong guess.** The latest deltas had one tombstone each, so a repeated expiry seemed to postpone the merge. It only supplied the frequent flushes.

**Cause.** At an odd failure count of 3 or more, the next attempt at a merge belongs to a secondary compactor. Failed flushes count too, and a successful delta flush does not reset the count.
A primary took the merge only once it had been due for 1.5 poll delays of the secondaries, 7.5 s by default. Above 8 segments a merge is due at the last flush, so each flush restarted that wait.
With separate roles no compactor is secondary, so the count never changed.

**Fix.** The wait starts at the end of the collection's backoff, in `getHandoverCutoffTime`. That covers the merges of large collections too, which had the same rule.

**Test.** `TestFrequentFlushesDoNotStarveAMergeThatIsHandedOver`.
