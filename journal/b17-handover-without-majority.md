# B17: with two full disks, leaders handed over to nobody

**Found by** two independent tests, with `full_majority_stops_reads.py` and `full_disks_stop_reads.py`.

**Symptom.** With two or three full disks, up to 16 of 31 shards had no leader, and their reads got 503.

**Cause.** A transfer checked only the successor. Its new term deposed the leader, and the full nodes refused their votes.

**Fix.** Frames say whether their sender's disk is full or stalled. No transfer starts, for any reason, unless a majority has been able to store a vote for 0.6 s.
A leader whose own disk has just filled waits 0.3 s, so that it hears of disks that fill at the same time.

**Test.** `multiraft` `TestLeaderStaysWhileNoMajorityCanStoreAVote` failed before the fix.

**Cost.** A new frame flag, which the released binaries ignore. The handover from a full disk takes 0.3 s longer.

**Limit.** A majority that fills during an election, or loses its leader while full, has no leader until there is space.
An independent test of histories met that in 2 of 24 such faults, during voluntary transfers. It is open. `disk_fills_during_transfer_stops_reads.py` needs a race, and often passes.
