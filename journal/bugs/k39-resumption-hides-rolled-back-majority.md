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
and `TestLateRecordOfOneVoterCompletesARolledBackMajority`. `TestReplacedRecordStillShowsARolledBackMajority` failed without `PreviousSyncedEntry`, and `TestLateRecordsStopNoGroupWithAnIntactMajority` without the limit.
The finder's script on real processes passed 3 of 3 runs, in which all nodes exited, and was removed.

**Cost.** One more position per shard in a record. Until the records are read, a node's checkpoint has up to 16 polls per shard. Both need `StateValidation`, as the rule does.
The shard serves until the verdict is uploaded, and the operator must then accept the loss or return to the latest disks.

**Rejected.**

| Option | Why |
|---|---|
| Stop at any single rolled-back disk after a resumption | It would stop a shard with an intact majority |
| Each node marks its own rollback in its record | Every node would have to read the records again until all marks have arrived |

## The evidence could be lost

**Found by** a review of that fix, by a model. In five ways no node reported the loss when the store returned:

| Cause | Fix | Test that fails without it |
|---|---|---|
| The poll reached the disk with the checkpoint after the confirmation, so a crash in between lost it | The poll starts again with the restart in its requests. A member answers only once it has stored that, as for skip records, and the polling node stores it too | `TestCrashBeforeACheckpointHidesNoRolledBackMajority`, `TestEveryMemberStoresAnUncheckedRestart` |
| Later resumptions evicted the poll | None is dropped. From 16 polls on, the start gate needs every member's record or the operator, so each further one takes a `cluster resume` | `TestLateRecordsShowARollbackAfterManyResumptions`, `TestUnreadableRecordNeedsTheOperatorAfterManyRestarts` |
| A rolled-back voter recorded two further restarts, and so replaced its `PreviousSyncedEntry` | That voter now has the poll. While the poll shows its own rollback and has no verdict, it records no later `SyncedEntry` | `TestRecordShowsARolledBackMajorityAfterFurtherRestarts` |
| It recorded one restart, and the loss of another shard was accepted. `collectSyncedEntries` keeps no `PreviousSyncedEntry` | The same | `TestHistoryOfAnotherShardKeepsTheEvidenceOfAReplacedRecord` |
| A record covered the lost write, but the log had truncated its index, and dropped that change of the term after further restarts | A replica drops no restart of a majority while its node has a poll without a verdict | `TestLateRecordsShowALostEntryAfterManyResumptions` |

No stored field is new. `PreviousSyncedEntry` now matters only beside nodes of the previous build, which pass on no polls.
On real processes, the finder's script passed 3 of 3 runs. With 24 further resumptions it returned the deleted record before this fix, and passed 3 of 3 runs after it.

**Cost.** Such a restart takes two more rounds of the poll and one checkpoint on each member, and each member reads the records once more. Members can describe one restart differently, so it adds up to one poll per member.
A record that stays unreadable therefore stops a shard of three replicas after 6 to 16 restarts of a majority, with the reason `store`.
[K56](k56-unreadable-record-stops-shards-early.md) has since raised that limit. The wait for every member's checkpoint caused [K55](k55-faulty-disk-blocks-resumption.md), so a majority now suffices.
A voter that holds its `SyncedEntry` back still records `Entry`, so a second rollback of its disk in that time is found as before the rule for a rolled-back majority.
A restart counts once it is stored, so a return to the latest disks just after that needs `accept-loss`, even if no replica was confirmed.

**Rejected.** A list of earlier synced entries in each record would need a new cluster version and a bound, which only moves the limit. Keeping only the poll with the shortest logs is wrong if a member uploads between two restarts.
