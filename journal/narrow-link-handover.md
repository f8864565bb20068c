# A leader behind a narrow link handed over late, never, or with a second election

**Found by** repeated runs of `lognode` `TestLeaderBehindANarrowLinkYields`. It failed 3 of 100 runs, and 2 of 121 at e462288.

**Symptom.** The handover took more than 10 s, did not happen within a minute, or moved a second shard.

| Cause | Fix | Test that fails without it |
|---|---|---|
| When appends move to the connection for large entries, the leader sends again from the follower's last answer. The Raft library ignores a whole append that starts below the follower's commit index. The follower then rejected all later appends, and the megabytes of repetitions outlasted the handover's pause | The follower removes the committed entries from such an append, and keeps the others | `TestFollowerKeepsTheNewEntriesOfAnAppendThatStartsBelowItsCommitIndex` |
| At half of the slow node's load share, a direct handover just missed the planner's margin, and two handovers through a third node met it | The planner replaces such a pair with the direct handover if that gains half of the margin | `TestSlowNodeHandsOverDirectlyInsteadOfThroughAThirdNode` |

**Cost.** No format or message changes.

**Tried without success.** Holding the first large append until the other connection had drained avoided more repetitions, but 3 of 329 runs failed, against 1 of 311 without it.

**Limit.** The pause still ends after 4.8 s, and is repeated 30 s later. A successor whose queued entries need longer than that does not get the shard.
