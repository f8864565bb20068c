# B18: a leader with a stalled disk kept its quiet shards

**Found by** an independent test of the replicated log, with `stalled_leader_keeps_quiet_shards.py`.

**Symptom.** 45 s into a disk stall the node still led 15 shards, and their writes got 503.

**Cause.** A stalled leader yielded only to a follower that was ahead of it. Above 64 MiB of unsynced records it proposes nothing, so no follower got ahead.

**Fix.** A stalled leader that has stopped proposing yields to any current follower, if [a majority can vote](b17-handover-without-majority.md). Stalled followers cannot, so a shared cause starts no election.

**Test.** `multiraft` `TestStalledLeaderThatCannotProposeHandsOver` failed before the fix.

**Cost.** None.
