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
In two other runs at that rate it led none after about 1 s, where they stopped measuring. So it may lose its shards in elections, and get them back before it counts as slow. That was not verified.
