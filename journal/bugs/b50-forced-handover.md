# B50: a leader behind a saturated link kept its shards

**Found by** an independent test of network faults, with `narrow_link_leader_keeps_its_shards.py`.

**Symptom.** A node with 10 Mbit/s to its peers led shards for 45 s after the planner had relieved it. Their writes got 429, 503 and 504.

| Cause | Fix | `multiraft` test that fails without it |
|---|---|---|
| A transfer needs the successor's acknowledgement of every entry. That took longer than [the pause](narrow-link-handover.md) of 4.8 s, after which new entries refilled the link for 30 s | After 4.8 s the leader tells the successor to campaign, steps down, and does not campaign for 1.8 s | `TestSlowLeaderYieldsWithoutItsQueuedEntries` |
| If replies to probes were over 3 s apart, the node reported no delay, and was never relieved | The age of a probe that has waited 2 s behind large entries is a sample | `TestRoundTripIsKnownWhileProbesWaitBehindLargeEntries` |

Raft's election rules are unchanged, so this is as safe as a crash of the leader. Clients repeat the uncommitted commands, which are deduplicated. The other live voters must be a majority.

With links of 0.25 to 1 MB/s in virtual time, 30 runs kept the leader for over 60 s before the fix. With it, the slowest of 80 took under 12 s.

**Cost.** If the other voters cannot reach each other, the shard has no leader for about 2 s, at most once in 36 s.

**Tried without success.** Extending the pause until the last entry commits took 12 to 59 s in the slow runs.

**Limit.** The detection and the pause together can slightly exceed 10 s: 17 of those 80 runs did. At 50 KB/s with a single large entry, the node's delay stayed low. That cause was not found.
On real processes with a link of 250 kB/s (`narrow_link_delays_handover.py`), the node still led a shard after 9.7, 13.4, 15.0 and 15.4 s, in windows of 16 s.
In two other runs at that rate it led none after about 1 s, where they stopped measuring. So it may lose its shards in elections, and get them back before it counts as slow.

## Leaderships that returned to the saturated node

**Partly fixed.** The logs of that script confirm the suspicion. Four of five runs exceeded 10 s.

**Cause.** Small entries share the connection of the heartbeats, so the followers timed out. Without load the node looked healthy, and got its shards back 2 to 4 s later, repeatedly.
In three of those four runs the planner never relieved it.

**Fix.** A node that timeouts depose twice within 15 s in one group refuses transfers for 8 s, and adds 1 s to its delay. The planner then holds it down.
At 250 kB/s, 22 of 24 runs then took 4.3 to 8.3 s, and two took 10.8 and 10.9 s. The machine was shared.

**Test.** `TestLeadershipDoesNotKeepReturningToANodeWithASaturatedLink` fails without the fix.

**Cost.** Two pauses or partitions of a leader within 15 s can also cause a hold-down of a minute.

| Tried without success | Result |
|---|---|
| A forced handover after 1.8 s instead of 4.8 s | A second election in 11 of 100 runs of `TestLeaderBehindANarrowLinkYields`, which permits one |
| Recognizing a timeout by 0.4 s without a response | It missed a loss. A follower's pre-vote now shows it |
| The node also steps down from its other shards at once, and a reelected slow node keeps its deadline of 4.8 s | All 36 runs took at most 9.1 s. But `TestFailoverTime` had gaps of 2.1 and 2.4 s, in which a recovered node stepped down in favour of a peer that had just become faulty. Without both changes it passed (one run) |

**What remains.** Detection and the pause can still exceed 10 s, above all if the slow node wins the election after a failed transfer. Its first return also restarts the planner's detection.
A hold-down after the first loss would avoid that, but would follow every short pause too. With large entries, as in `narrow_link_leader_keeps_its_shards.py`, the node led shards
after 10 s in one of three runs before the fix, and in two of three with the last variant of the table. It led none after 15 s.
A node that stops counting as slow at half of its load keeps that half, as designed.

The remainder ended when nodes began to [report their own faults](../decisions/node-faults.md). A probe that is unanswered for a second now starts the handover, without the planner.
