# B45: the replacement of a dead log node stalled writes

**Found by** an independent test of histories (`lagging_learner_promotion_stalls_writes.py`).

**Symptom.** A dead node was replaced under 4 MB/s of writes, by a successor that receives 6 MB/s. Shards committed nothing for 6 to 9 s, and writes got 429.

**Cause.** A learner counted as caught up within 2,048 entries of any size, so it was promoted right after its snapshot. With one of four voters dead,
every commit then waited until it had received the writes from the time of the transfer.

**Fix.** The promotion also requires every committed entry, or every entry older than 0.2 s. A learner with a constant lag, such as one with a slow disk, might never
meet that under steady writes, and the group would stay without redundancy. So it is also promoted once its lag has reached no new minimum for 5 s.
Only the time of the leader's proposal changed.

That alone failed three of five runs, with writes of 2.1 to 9.8 s. Shards that share the successor's link take turns, so a shrinking lag had no new minimum for 6 s and more,
and a learner was current for only a moment. A learner that commits will need therefore gets 30 s, and must not have lagged for 1 s. The longest write of six runs then took 0.7 s.

**Tests.** `TestLearnerIsPromotedOnlyAfterTheWritesDuringItsSnapshot` fails without the fix. `TestLearnerWithAConstantLagIsPromoted` covers the timeout.

**Cost.** A move lasts until its replica is current: 63 s instead of 35 s in the script. A learner that does not gain on the writes still delays them by its lag, if a voter is down.

## A regression: silences restarted the timeout

**Found by** an independent test of this fix (`paused_learner_is_never_promoted.py`). A successor with a round trip of 260 ms paused for 0.8 s every 20 s.
It never became a voter, so its shards kept two live voters and `cluster drain` timed out.

**Cause.** A silence of 0.6 s cleared the learner's progress, and with it the timeout of 30 s.

**Fix.** A silence only suspends the timeout, until the learner is within 2,048 entries again. If the silence counted, a learner would be promoted with its whole backlog after a long outage.

**Test.** `TestLaggingLearnerWithPeriodicPartitionsIsPromoted` fails without the fix.

## A second regression: promotion with the backlog of a silence

**Found by** an independent test of that change (`paused_learner_is_promoted_with_backlog.py`). A successor paused for 25 s after its snapshot, under 1 MB/s of writes on a link
of 1.4 MB/s. Writes then took 9.8 s, and 42 failed.

**Cause.** The timeout resumed with the whole backlog left. The lag shrank, but stayed above its minimum from before the silence, so the timeout never restarted.

**Fix.** The suspension lasts until the lag is as low as when the silence was detected. After a rise in the write rate that may never happen, so this wait ends after 5 minutes.

**Tried and failed.** Extending the timeout at each new minimum of the lag since the silence failed that script in two of three runs. In a simulated cluster, the lag
grew for over 10 s after a reconnection. Noise in a constant lag also delayed promotions, until `paused_learner_is_never_promoted.py` failed.

**Test.** `TestBacklogOfAPartitionDelaysPromotionByMaxBacklogTicks` fails without the wait, and without its limit.

**Cost.** A learner whose lag stays higher after a silence is promoted up to 5 minutes later. A backlog that remains after that limit and the timeout still delays writes, if a voter is down.
The script's move takes about 110 s, as before the regression. In one run on busy cores, no write failed, but the move had not ended after 200 s. The cause is not known.

## One rule instead of the timeouts

An independent test slowed the successor's link for 20 s, without a silence (`slowed_learner_is_promoted_with_backlog.py`). The timeout then expired while the backlog shrank, and writes
took 9.7 s, against 5.1 s in one run of `4c73e20`. In two of five runs, some got 503 or 429.

**Cause.** "No new minimum for 30 s" does not imply a constant lag: it also holds while a lag grows, and while it shrinks again. The suspensions covered only one trigger of that.

**Fix.** The minimum, the suspension and its limit are gone. The leader measures the lag in time, as the duration of rounds in which the learner receives what was committed at their start.
A lagging learner is promoted once some period until now has lasted 13 times its longest round (less 0.2 s), and the former 5 or 30 s. No such period exists while the lag changes by more than
1/13 s per second, whatever the cause. A constant lag, with or without silences, still ends in a promotion.

**Tests.** `TestLearnerIsNotPromotedWhileTheBacklogOfASlowdownShrinks` has a write of 5.9 s without the fix. The test of the removed limit is now
`TestHigherLagAfterAPartitionDelaysPromotion`, with the same faults and bounds.

**Tried and failed.** With a factor of 16, that test's learner exceeded its minute in a tenth of the runs. With a decision only at the end of a round, the test failed 1 of 720 runs.
Two options were rejected by reasoning. Removing the dead voter first lowers the number of voters, and earlier releases cannot decode a joint configuration.

**Cost.** The script's move takes 78 s instead of 53 s. A learner that stays slower than the writes is not promoted until their rate falls, so its move or drain waits too.
A nearly constant lag still delays writes if a voter is down, by about a thirteenth of the time that the move has waited at most.
