# A24: no commit record covered the first 3 s after a start

**Found by** an independent test of [the commit records](a24-rolled-back-majority.md), by a model. It was documented as a limit.

**Symptom.** All voters restarted, acknowledged a write, crashed within 3 s and returned to earlier copies. The shard served without the write.

**Cause.** A process may write to the bucket only after [its registration](a11-disk-copies.md) is confirmed, which takes 2.5 s, or 7 s after a slow request. Acknowledgements did not wait for that.

**Fix.** Each frame says whether its node has uploaded a record since its start. While neither the leader nor another live voter has, a result waits for the leader's first upload.
The wait starts when the node has read its stored record, so a start without the store has none. It ends after 8 s, because the store then has an outage. Reads do not wait.
It also covers a rolling restart of all voters within those seconds. A node of `7af6b8b` sets no flag, and counts as recording.

**Rejected.** Delaying the confirmation of replicas would stop reads too, and lengthen the time in which a second restart stops a shard. An upload before the confirmation would let a copy that is about to be rejected stop its original.

**Test.** `TestRollbackOfAWriteJustAfterAStartIsDetected` got 200 without the fix, with one and with three replicas. Its rolling case did in two of three runs.

**Cost.** Seconds from the start of all servers after `kill -9`, three times each, on four cores of a shared machine:

| Servers | First read, before and after | First write, before | First write, after |
|---|---|---|---|
| 1 | 0.21 to 0.27 | 0.21 to 0.28 | 2.60 to 2.62 |
| 3 | 0.89 to 1.20 | 1.11 to 1.19 | 2.60 to 2.70 |

A rolling restart of three nodes within 2 s paused writes once, for 1.6 s, and failed none. The restart of a minority costs nothing.

## A rolled-back majority beside a lagging holder

**Found by** a review of the open case, by a model.

**Symptom.** One replica stopped during an outage of the store, and the others acknowledged further writes. Their disks then returned to older copies. The first replica had every recorded entry, so the shard served without those writes.

**Cause.** The start gate asked only whether some log reaches the last record. It ignored that the records also prove which disks were rolled back.

**Fix.** A shard reports `rollback` if a majority of its voters lack the entries of their own records (`IsMajorityRolledBack`). That also covers the last 0.5 s before a crash.
A record now has only entries that its node has synced, so a power loss cannot look like a rollback. With `--commit-record-sync` the records are complete, and the rule is off.
What remains needs copies that are as new as their nodes' last records.

**Tests.** `TestMajorityBehindItsOwnRecordsStopsTheGroup` fails without the rule, and `TestUnsyncedEntriesAreNoEvidenceOfARollback` without the limit to synced entries.
The script's earlier form, with copies from before a restart, still showed the loss in 2 of 3 runs, presumably because its nodes had not yet uploaded since that start. It now copies the disks during the outage.

**Cost.** A shard whose other replica has everything no longer recovers by itself from the rollback of a majority, because it cannot know that. It needs `accept-loss`, or one of the latest disks.
A clean stop waits up to 0.5 s for a sync. A record has one more position per shard. Below cluster version 23 the rule is off, as in `7af6b8b`.

**Corrections.** An independent test, by a model, found a missed case and a false alarm.
A voter without its replica did not count, so one empty and one rolled-back disk still lost writes (`TestEmptyDiskCountsTowardARolledBackMajority`).
A deposed leader records the entry of a refused receipt, which its log never had, and so counted as rolled back. A first fix marked such an entry in a field `ReceiptEntry`, which no cluster version gated.
Gating that mark would have brought the false alarm back below the version, and a record of `7af6b8b` has unmarked receipts and unsynced entries anyway.
So the field is inverted: from `StateValidation`, a record has the `SyncedEntry` of its node's own log, and the rule reads only that. It needs no version at a start, where a rolled-back disk may not know it.
`TestEntryOfAReceiptIsNoEvidenceAgainstItsRecorder` and `TestRecordedReceiptIsNoEvidenceOfARollbackAtAnyVersion` fail if the rule reads `Entry`, and `TestCommitRecordsHaveASyncedEntryOnlyFromStateValidation` without the gate.

## An outage of the store stays open

No write path and no check at a start can close it while two promises hold: writes are acknowledged during an outage of the store, and a cluster of servers resumes by itself after a power loss of all of them.

Take two runs that are equal until time T, at which all disks are copied. In the first, all servers lose power at T. In the second, the store becomes unreachable at T, a write is acknowledged, and then all servers lose power and return to the copies.
In both, the servers start at the same later time with a reachable store. The disks are equal by construction, whatever the write path stored on them. The store is equal, because it received nothing after T. No memory has survived, and Chroma's clients keep no evidence.
So the cluster acts alike in both runs. It must resume in the first, and so it serves without the write in the second.

The argument uses only those two promises, so any fix must give up one of them. Both ways were built as prototypes, and neither was kept:

| Attempt | The script | Cost |
|---|---|---|
| A restarted majority waits for `cluster resume` | No wrong answer in 2 of 2 runs | All 6 seeds of the simulation that ran ended without service. Every total power loss needs the operator, and so does each crash of a single server |
| Results wait for a record once the leader's last upload is 2 s old | Still lost its writes in 2 of 2 runs, because they fall into those 2 s | `TestObjectStoreOutage` failed: no write succeeded for 2 minutes. It bounds the loss, and only a limit of zero ends it, which is `--commit-record-sync` |

The first could exempt a clean stop, but only by a mark in the store that each start removes before its first acknowledgement: the copy of a cleanly stopped disk has any mark on the disk too. The prototype had no such exemption, and crashes would wait all the same.
A note on the disks that the uploads are failing would stop only the copies from within an outage, and would need the operator whenever the store fails shortly before the servers. It was not built, because the argument also holds for a T within the outage: that first run must resume too.

The last 0.5 s before a crash are the same case, with T just after an upload. Below cluster version 23 a record has no `SyncedEntry`, so nothing in it is evidence against its own node's disk.

## A receipt that arrives after many restarts

A late receipt is missed once its index is truncated and 16 further restarts of a majority have passed. [Late records no longer are](k39-resumption-hides-rolled-back-majority.md#the-evidence-could-be-lost), because a node knows that it awaits them.
It cannot know that a query node still has a receipt. To judge every receipt, a replica needs the last index of each term before any restart. Those indexes are independent, so no bounded state holds them, and refusing all old receipts would stop intact shards.

## Identifiers of the lost period

After such a loss, a stale `if_versions` can pass, because the record's next write gets the lost offset. On real processes it got 200.
A prototype added the term of the last restart of a majority to the [history key](j7-version-with-two-meanings.md). The stale write then got 409, but so did a correct one after a plain crash, which changed every version.
That breaks the promise that a version changes only with its record, so it was not kept. By the argument above, any change of the key at such a rollback also happens at a power loss.

Only new writes may therefore get other versions. That needs gaps in the offsets, which manifests and the backlog exclude, or a stored list of restarts in each collection. Neither was built, and no proof excludes them.
The same holds for idempotency sequences and slot epochs. Reused job epochs [damage no object](k12-stale-compactor-after-rollback.md#backups-and-late-deletions).

## A resumption hides the rolled-back majority

That was [K39](k39-resumption-hides-rolled-back-majority.md).
