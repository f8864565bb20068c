# B17: with two full disks, leaders handed over to nobody

**Found by** two independent tests, with `full_majority_stops_reads.py` and `full_disks_stop_reads.py`.

**Symptom.** With two or three full disks, up to 16 of 31 shards had no leader, and their reads got 503.

**Cause.** A transfer checked only the successor. Its new term deposed the leader, and the full nodes refused their votes.

**Fix.** Frames say whether their sender's disk is full or stalled. No transfer starts, for any reason, unless a majority has been able to store a vote for 0.6 s.
A leader whose own disk has just filled waits 0.3 s, so that it hears of disks that fill at the same time.

**Test.** `multiraft` `TestLeaderStaysWhileNoMajorityCanStoreAVote` failed before the fix.

**Cost.** A new frame flag, which the released binaries ignore. The handover from a full disk takes 0.3 s longer.

## Elections on full disks

**Partly fixed.**

**Found by** an independent test of histories, in 2 of 24 faults in which a majority filled during a voluntary transfer. A script that waited for that race never showed it.
Filling two of three disks and then killing the third node does: `lagging_full_disk_stops_election.py --control` got 503 for 20 or 21 of 30 reads in each of 4 runs, and for none with the fix.

| Cause | Fix |
|---|---|
| Another program can take the free space that entries leave for votes. The WAL then blocked | The WAL allocates a reserve of 16 unlinked files. After `ENOSPC` it closes one, allocates that space to its active file, and continues. The disk counts as full meanwhile |
| A leader serves reads only after it has committed an entry of its term, and full followers dropped every append | If no majority has space, a new leader marks its appends until that commit. A full follower accepts them, with entries of up to half of the remaining reserve |

Votes and entries take the same path through the WAL as before, and count only after their sync.

**Tests.** `multiraft` `TestDisksThatFillDuringATransferElectALeader` and `TestFullFollowersReplaceAStoppedLeader` fail without either fix.
`TestLaggingGroupLeavesTheReserveForOtherElections` fails without the limit on the entries.
On real processes with two full tmpfs disks and a write load, all reads succeeded and had every acknowledged write after 3 kills and 24 pauses of a node. No other file system was filled.

**Cost.** 16 MiB per log node, or 1/128 of a disk below 2 GiB, which `df` shows and `du` does not, and 16 file descriptors.
The mark is the `Context` of an append, which the releases ignore. A leader of a release sets none.

**What remains.** The election fails if it needs a full follower that lacks more entries than its reserve takes, or entries that the leader has deleted. The latter can happen on an idle cluster
whose disks fill seconds apart, because a full node deletes released files at once. `lagging_full_disk_stops_election.py` showed the bug in 3 of 3 runs.
The reserve can also be exhausted: by writes in flight when the disk fills, or by a program that takes a released file's space before the WAL does. A file system without `fallocate` has none.

**Why that wait is necessary with this protocol.** In the script, A lacks acknowledged entries and cannot store them, B has them, and C is down. Only B can win the election. It may hold further entries, and cannot know whether C has committed and served them.
If B serves them without a commit, A and C can later elect a leader without them. If it omits them, it can miss an acknowledged write. It therefore needs a majority that stores its whole log, and A has no space.
A larger reserve only raises the lag at which that happens. Reads of the collections that no entry after B's known commit index affects would be safe, but need a read path without a leader, which was not built.
