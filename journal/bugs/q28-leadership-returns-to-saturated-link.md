# Q28: leaderships returned to a node behind a saturated link

**Found by** a rare failure of `operations/narrow_link_delays_handover.py`. Release `7af6b8b` has all three causes.

**Symptom.** The node led a shard up to 15.5 s after its link had dropped to 250 kB/s, and each return cost an election timeout without writes.
The script had passed 192 of 192 runs on idle cores. With eight copies on five busy cores, 4 of 96 runs took 7.9 to 15.5 s, and their logs showed two causes.
With those fixed, and more load on the cores, 4 of 128 runs failed by a third.

| Cause | Runs | Fix | Test that fails without it |
|---|---|---|---|
| A second node became moderately slow, by stalls of 50 to 90 ms. Without a healthy majority all slow nodes counted as equal, so the healthy node passed shards to the one with a delay of a second | 3 | A frame says that its sender is not severely slow. A severely slow node yields, and gets no transfer, while the others are a majority | `TestSeverelySlowNodeLeadsNoShardBesideAModeratelySlowOne`, and cases of `TestSuccessor` |
| Followers time out after 0.6 s, but a probe counted only after 1 s. The loss of its shards drained the link in between, so the node looked healthy, and got them back after 2 s, three times | 1 | A second loss of a leadership within 15 s and without a transfer counts as a link delay of one election timeout, if the node ran, heard its quorum throughout, and had no answer from it | `TestNodeThatLosesALeadershipToItsLinkTwiceReportsThat` |
| The hold-down is waived for a fault that lasts without load, but any one slow sample from 8 s after the last leadership counted as that | 4 | The delay must last for those 8 s | `TestLaterDisturbanceDoesNotWaiveTheHoldDown` |

**A wrong guess.** The second fix first required a full election timeout since the last answered probe, and missed 2 of 20 runs of its test. A probe can follow the last heartbeat.

**Two regressions,** found by an independent test of these fixes, by a model. Both are fixed.

- One deposition sufficed at first. A loss of packets for 0.3 s in both directions then started a hold-down of a minute, because TCP's retransmissions let the node hear its peers first. With two, 25 such losses marked no node.
- The flag first marked only moderately slow nodes, so an upgraded node yielded to one of `7af6b8b`, which returned the shard: 68 elections in 30 s. That release's missing flag now keeps the earlier rule, and the script had none.

**Result.** Under the same load, the script passed 200 of 200 runs with the first version, and 160 of 160 with the last. The slowest took 6.5 s.

**Cost.** Two depositions by a node's links within 15 s start a hold-down. Beside a severely and a moderately slow node, the planner still prefers the former for some shards, so the two others can carry uneven shares.
As before, one delay of 0.75 s can start a hold-down, during which a second, moderately slow node keeps its shards (1 of 18 runs with a delay of 0.8 s before, and 4 of 19 after; the three with logs were detected by a probe).

**The test of two depositions** failed in about 2% of its runs at first, because a probe from the very start of the delay became overdue. The delay now starts between two probes, and 985 of 985 runs passed.
