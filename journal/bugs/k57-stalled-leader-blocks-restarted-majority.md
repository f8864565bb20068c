# K57: a stalled leader's unsynced entries block a restarted majority

**Found by** an independent test of [the fix of K55](k55-faulty-disk-blocks-resumption.md), by a model. The bug is open, and `7af6b8b` has it too.

**Symptom.** Under write load, a leader's disk stalled. The other two nodes crashed 0.1 s later and restarted. Its shard had no leader for the whole 25 s, until the disk responded,
also with the object store up. `cluster status` showed no reason and no remedy. That happened in 3 of 3 runs, and in 1 of 1 with `7af6b8b`. A crash 3 s after the stall, which follows the handover, blocked 0 of 2.

**Cause.** By reading: `handlePoll` answers with `getLastEntry`, which includes unsynced entries, and `Round.computeResult` makes the latest answer the vote floor.
Only the stalled node reaches that floor, and it cannot store a vote.

**Test.** `TestKnownIssueUnsyncedEntryOfAStalledLeaderBlocksARestartedMajority` finds no leader after 10 s, and a convergence after the stall. Its control omits only the unsynced entry, and accepts a write during the stall.

**No fix was tried.** The bug was found too late to test a change to the vote floor, where an error loses acknowledged writes.

**The fix to try.** Answer with the later of the last synced entry and the last committed one. The synced entry alone is unsafe: two followers can commit an entry that the leader has not synced,
and their disks may have been rolled back. The leader must also count no acknowledgement from before their restart once it has answered. Check the other uses of the answer, such as `DescribeRestart`.
A committed entry that only the stalled node has would still block the shard, so `cluster status` should name that node.
