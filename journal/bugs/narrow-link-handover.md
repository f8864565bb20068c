# A leader behind a narrow link handed over late, never, or with a second election

**Found by** repeated runs of `lognode` `TestLeaderBehindANarrowLinkYields`. It failed 3 of 100 runs, and 2 of 121 at e462288.

**Symptom.** The handover took more than 10 s, did not happen within a minute, or moved a second shard.

| Cause | Fix | Test that fails without it |
|---|---|---|
| When appends move to the connection for large entries, the leader sends again from the follower's last answer. The Raft library ignores a whole append that starts below the follower's commit index. The follower then rejected all later appends, and the megabytes of repetitions outlasted the handover's pause | The follower removes the committed entries from such an append, and keeps the others | `TestFollowerKeepsTheNewEntriesOfAnAppendThatStartsBelowItsCommitIndex` |
| At half of the slow node's load share, a direct handover just missed the planner's margin, and two handovers through a third node met it | The planner replaces such a pair with the direct handover if that gains half of the margin | `TestSlowNodeHandsOverDirectlyInsteadOfThroughAThirdNode` |
| Replies to probes behind a large entry arrive as one burst, which is one sample. The median of nine samples kept those from before the load for about 4 s | The median omits samples that are over 2.25 s older than the latest, but uses at least three | `TestMedianOmitsOldSamplesWhenRepliesArriveInBursts` |

With the first two fixes, 1 of 311 runs failed. With all three, none of 406 did, and the slowest handover took 8.3 s. The test is unchanged.

**Cost.** No format or message changes. Two long stalls in direct succession now raise a median; a single one still does not.

**Tried without success.** Holding the first large append until the other connection had drained avoided more repetitions, but with the first two fixes 3 of 329 runs still failed.

A successor whose queued entries needed longer than the pause still did not get the shard. [B50](b50-forced-handover.md) fixed that.

## The shard returned after the handover

After nodes began to [report their own faults](../decisions/node-faults.md), the test had three elections in 3 of 442 runs, and in 4 of 7 with a link of 2 instead of 3 MB/s.

**Cause.** The handover's proposal pause drained the link. The node still led the shard, so it recovered without a hold-down, and the planner returned the shard.

**Fix.** A group with paused proposals counts as lost load. `TestRecoveryDuringAProposalPauseHasAHoldDown` covers that.
The unchanged test then passed 108 of 108 runs, and none of 102 runs at 2 MB/s had three elections.

**Limit.** After a forced handover, the other follower can win, and then transfers the shard to the planned successor. Two elections occurred in 9 of 102 runs at 2 MB/s, and in 42 of 100 at 1.5 MB/s (3 of 5 before the fix).
