# K39: a resumption hid a rolled-back majority

**Found by** an independent test of [the rule for a rolled-back majority](a24-writes-after-a-start.md#a-rolled-back-majority-beside-a-lagging-holder), by a model.

**Symptom.** One replica and the object store were down during two writes. The other two disks returned to copies from before their own commit records, and the operator ran
`cluster resume --without-records`. The writes were lost, and no node reported it when the store returned.

**Cause.** `IsMajorityRolledBack` ran only in the poll of an unconfirmed replica. The records arrived after the logs had caught up from the third replica.
The same happened without an operator, because the start gate opens while the records of a minority are unreadable.

**Fix.** A replica that is confirmed after the restart of a majority, while a member's record is unread, keeps that poll as an `UncheckedRestart`. Its node stores it, and applies the rule when the records arrive.

- A member may have uploaded a later record by then. Each answer therefore has a limit that separates its earlier entries from the later ones, and a record keeps its last `SyncedEntry` from before a restart of a majority.
- No evidence names the lost entries. The node records a `LostEntry` at the largest index of the lost term, which every later log has skipped. The existing path of a refused receipt then stops the shard, and `accept-loss` voids it.

**Tests.** These fail without the kept poll: `TestLateRecordsShowTheRolledBackMajorityOfAResumption` (3 and 5 replicas, one or two resumptions), `TestStartWithTheStoreShowsTheRolledBackMajorityOfAnEarlierResumption`
and `TestLateRecordOfOneVoterCompletesARolledBackMajority`. `TestReplacedRecordStillShowsARolledBackMajority` fails without `PreviousSyncedEntry`, and `TestLateRecordsStopNoGroupWithAnIntactMajority` without the limit.
The finder's script on real processes passed 3 of 3 runs, in which all nodes exited, and was removed.

**Cost.** One more position per shard in a record. Until the records are read, a node's checkpoint has up to 16 polls per shard. Both need `StateValidation`, as the rule does.
The shard serves until the verdict is uploaded, and the operator must then accept the loss or return to the latest disks.

**Limits.** The poll reaches the disk with the next checkpoint, which the confirmation starts. The evidence is lost if every node that has the poll loses it before the store returns,
or if a rolled-back voter records two restarts of a majority before any of those nodes reads its record. The resumption is the first of the two.
Both are open. In `TestKnownIssueRollbackIsUnreportedOnceItsPollIsLost`, later resumptions evict the poll; with 16 in all, the rollback is still reported. `TestKnownIssueRollbackIsUnreportedOnceARecordHasTwoLaterRestarts` shows the second limit.
Larger bounds would only move the limits, and were not tried.

**Rejected.**

| Option | Why |
|---|---|
| Stop at any single rolled-back disk after a resumption | It would stop a shard with an intact majority |
| Each node marks its own rollback in its record | Every node would have to read the records again until all marks have arrived |
