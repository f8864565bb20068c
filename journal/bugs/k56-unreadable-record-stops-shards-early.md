# K56: an unreadable commit record stopped shards before 16 restarts

**Found by** an independent test of [the fix of K39](k39-resumption-hides-rolled-back-majority.md#the-evidence-could-be-lost), by a model. No release had it.

**Symptom.** With one unreadable record, shards waited with the reason `store` at the 11th to 13th restart of all nodes, although the manual allowed 16.
Once a shard waited at the 10th step of a test in which all records had been readable in between.

| Cause | Fix | Test that fails without it |
|---|---|---|
| The start gate counted each `UncheckedRestart` as a restart, but every member can describe one differently | The limit is 16 per member, and only a larger count closes the gate, so the descriptions of the 16th restart do not | `TestStartGateAllowsOneUncheckedRestartPerMemberAndRestart` |
| A checked restart left the disk only with the next periodic checkpoint. A crash restored it, and the polls passed it to all members | Its removal starts a checkpoint | `TestCheckedRestartIsNotRestoredByACrash` |

The limit bounds only the size of polls and checkpoints. No restart is dropped, so detection does not depend on it.
On real processes, the finder's script resumed 16 of 16 restarts in 3 of 3 runs with three replicas.

**Cost.** A shard of three replicas keeps about 48 descriptions at most, instead of 16, and stops after 16 to 49 restarts. Each check that removes a restart adds one checkpoint.

**Rejected.** An exact count needs an identity of the restart that all members share. Their polls end at different times, and an earlier member may already have a later term.

**Gaps in the tests**, from the same review: `TestNodeStoresAnUncheckedRestartOnlyFromStateValidation` accepted a stored duplicate, and now fails with one.
No test failed if `findLostTerm` ignored `PreviousSyncedEntry`; `TestPreviousSyncedEntryShowsARolledBackMajority` does.
