# K46: replica moves after a resumption hid a rolled-back majority

**Found by** an independent test of [K39](k39-resumption-hides-rolled-back-majority.md), by a model. Release `7af6b8b` has it too.

**Symptom.** A majority of a shard's disks returned to copies, and the operator ran `cluster resume --without-records` and drained those nodes. When the store returned, the shard kept serving
without acknowledged writes, also if the commit records covered them.

**Cause.** A node reads the records once per start, so the new members had only earlier ones. The former members had the evidence, but applied it only to a local replica.

**Fix.** For 10 minutes after it has checked an `UncheckedRestart`, a node without a replica of that shard polls all known nodes once per second. The poll's receipts are the verdict of `FindLostEntry`
and the first recorded entry that no polled log reached. A replica ignores a receipt whose entry it has. Otherwise the existing path of a refused receipt stops its node. No message or stored format changes.

**Tests.** `TestFormerMembersReportTheRollbackOfAMovedGroup` fails without the fix, with and without a record of the lost write. `TestFormerMembersStopNoMovedGroupWithAnIntactMajority` covers no and one rolled-back disk.
The finder's script on real processes passed 3 of 3 runs in each of three variants, in which all new members exited.

**Cost.** Those polls, also in an intact cluster whose shard moves around such a restart. Other clusters send none.

**Rejected.** A leader that changes no members until the records are read: a replica that was confirmed later has no `UncheckedRestart` and can lead. A failed replica would also stay unreplaced for the whole outage.

## What remains

Only a running former member forwards the evidence. `TestKnownIssueRollbackOfAMovedGroupIsUnreportedWithoutItsFormerMembers` stops all of them before the store returns, and no node reports the loss.
The same follows if they reach no new member in those 10 minutes. If a record covers the lost writes, the next start of a new member finds it. New members that read the records again would cover that case, which was not attempted.
