# B18: a leader with a stalled disk kept its quiet shards

**Found by** an independent test of the replicated log, with `stalled_leader_keeps_quiet_shards.py`.

**Symptom.** 45 s into a disk stall the node still led 15 shards, and their writes got 503.

**Cause.** A stalled leader yielded only to a follower that was ahead of it. Above 64 MiB of unsynced records it proposes nothing, so no follower got ahead.

**Fix.** A stalled leader that has stopped proposing yields to any current follower, if [a majority can vote](b17-handover-without-majority.md). Stalled followers cannot, so a shared cause starts no election.

**Test.** `multiraft` `TestStalledLeaderThatCannotProposeHandsOver` failed before the fix.

**Cost.** None.

**An unneeded election.** `TestBriefStallsCauseNoElection` failed in about 1 of 200 runs. A stall of all disks began after a follower had synced an entry and before the leader had.
The follower was ahead and did not yet report a stall, so the leader handed over, and the election took 9 s or more on the stalled disks. The leader now requires that the follower has synced
an entry that was appended after the stall was detected, and proposes an empty one if it is idle. `TestSharedStallThatReachesTheLeaderFirstCausesNoElection` fails without that.
The handover takes one more commit. Without the empty entry an idle leader stayed, which `TestLeaderWithAFullOrStalledDiskHandsOver` showed.
