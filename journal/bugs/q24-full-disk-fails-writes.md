# Q24: one full disk of three failed writes for 0.3 s

**Found by** an independent test of histories under disk faults, by a model.

**Symptom.** Another program filled one log node's disk, and 42 to 47 writes to its shards got 503, although the other two replicas were a majority.

**Cause.** The leader refused commands at once, but [delays its handover](b17-handover-without-majority.md) by 0.3 s.

**Fix.** While a follower accepts leadership and a majority can store a vote, the leader delays a command instead. The handover makes its client repeat it at the successor.

**Tests.** `TestFullDiskOfTheLeaderFailsNoWrite` fails without the fix. `TestFullMajorityRefusesWritesWithoutADelay` checks that a full majority still answers at once.
On real processes, no write of about 2,600 failed in each of 3 runs.

**Cost.** If the handover does not happen, the 503 comes up to 1.5 s later. The delayed commands use the node's memory budget, beyond which they get 429.
