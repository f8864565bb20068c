# K55: one full or stalled disk blocked a resumption

**Found by** an independent test of [the fix of K39](k39-resumption-hides-rolled-back-majority.md#the-evidence-could-be-lost), by a model. No release had it.

**Symptom.** In an outage of the object store, a majority restarted beside a full or stalled disk. After `cluster resume --without-records`, no shard had a leader,
and `cluster status` advised starting a node that was running. An only replica on a full disk served no reads. An unreadable commit record had the same effect without the command.

**Cause.** A member refused the whole poll until its checkpoint had the `UncheckedRestart`, and a round needs every member. An only replica waited for its own checkpoint.

**Fix.** A member always answers, with `HasUnstoredRestarts` while it has the restart only in memory. The replica is confirmed once a majority of the voters has stored it.
Until then it reports the new reason `disk` with the nodes that have not. An only replica waits for no checkpoint. No stored field is new.

## Why a majority suffices

Any leader must have the restart, because its snapshots pass it to new members. A rolled-back voter must have it, because it must keep its recorded `SyncedEntry`.

| Case | Why the evidence remains |
|---|---|
| A member that has not stored it keeps running | It has answered the round that carried the restart, so it has it in memory, and stores it when its disk allows |
| That member crashes | It neither leads nor records before it has polled all members, whose replies return the restart |
| A minority of the disks is also lost or rolled back | One voter of the majority still has it. A single stored copy would not suffice |
| The shard moves | Each new member stores the snapshot's restarts before it acknowledges. A full receiver refuses any snapshot, as before, and the leader repeats it |
| A voter answers from an empty disk | It does not count, because it stores nothing until it knows the cluster version |
| An only replica crashes before its checkpoint | The lost entries include its recorded one, so its term changes show the rollback. The restart only makes a later member read that record, and the next start without the records describes another |

**Tests.** `TestMinorityOfFaultyDisksBlocksNoRestartWithoutRecords` (full or stalled, with an outage or an unreadable record) and `TestReplicaOnAFullDiskResumesReadsWithoutRecords` fail without the fix.
`TestMemberThatHasNotStoredARestartReportsTheRollback` fails if the replies omit the restarts. `TestRollbackOfAMovedOnlyReplicaIsReportedAfterACrashBeforeItsCheckpoint` covers the only replica and a full receiver.
On real processes, the finder's scripts, a variant with an unreadable record, and the scripts of K39 and K46 each passed 3 of 3 runs.

**Cost.** A restart can be on one disk fewer of three, until that disk works again. A stalled member whose log is the longest still sets the vote floor, as after any restart of a majority.

## What remains

Without a majority of disks that complete a checkpoint, the shard waits with the reason `disk`. Such disks take no writes anyway, but before the fix of K39, full ones elected a leader in their WAL's reserve and served reads.
Another program must take their last 32 MiB, and on at least one of them after the node's start, because a node does not start on such a disk. `TestKnownIssueResumptionWaitsForAMajorityOfFullDisks` shows it.

| Option | Result |
|---|---|
| Confirm without a stored copy | Tried. The election extends the rolled-back logs, so a crash then hides the loss: `TestCrashBeforeACheckpointHidesNoRolledBackMajority` fails |
| Store the restart before the operator's command | Not tried. A stored restart counts, so a return to the latest disks would then need `accept-loss` |
| Store it in the WAL, which has a reserve | Not tried, and probably possible. It needs a new kind of record and a cluster version. Recovery reads all retained files, so it must skip the restarts that a later checkpoint has removed, or [K56](k56-unreadable-record-stops-shards-early.md) returns |
