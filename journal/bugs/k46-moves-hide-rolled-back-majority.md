# K46: replica moves after a resumption hid a rolled-back majority

**Found by** an independent test of [K39](k39-resumption-hides-rolled-back-majority.md), by a model. Release `7af6b8b` has it too.

**Symptom.** A majority of a shard's disks returned to copies, and the operator ran `cluster resume --without-records` and drained those nodes. When the store returned, the shard kept serving
without acknowledged writes, also if the commit records covered them.

**Cause.** A node reads the records once per start, so the new members had only earlier ones. The former members had the evidence, but applied it only to a local replica.

**First fix.** For 10 minutes after it has checked an `UncheckedRestart`, a node without a replica of that shard polls all known nodes once per second. The poll's receipts are the verdict of `FindLostEntry`
and the first recorded entry that no polled log reached. A replica ignores a receipt whose entry it has. Otherwise the existing path of a refused receipt stops its node. No message or stored format changes.

**Tests.** `TestFormerMembersReportTheRollbackOfAMovedGroup` fails without the fix, with and without a record of the lost write. `TestFormerMembersStopNoMovedGroupWithAnIntactMajority` covers no and one rolled-back disk.
The finder's script on real processes passed 3 of 3 runs in each of three variants, in which all new members exited.

**Cost.** Those polls, also in an intact cluster whose shard moves around such a restart. Other clusters send none.

**Rejected.** A leader that changes no members until the records are read: a replica that was confirmed later has no `UncheckedRestart` and can lead. A failed replica would also stay unreplaced for the whole outage.

## The former members were needed

Only a running former member forwarded the evidence. With all of them down when the store returned, no node reported the loss. An only replica kept no poll at all.

**Fix.** The forwarding is removed. [Every member stores the poll](k39-resumption-hides-rolled-back-majority.md#the-evidence-could-be-lost), also an only one, so any leader has it or has checked it. A snapshot carries it, and the receiver stores it before it acknowledges.
A node reads the records again for each poll that is new to it, and applies both the rule for a rolled-back majority and the recorded entries. That read has its own `Detector`, because the answers of a running poll may be older than those records.

**Tests.** `TestRollbackOfAMovedGroupIsReportedWithoutItsFormerMembers` and `TestRollbackOfAMovedOnlyReplicaIsReported` fail without the fix. The two earlier tests pass unchanged.
On real processes with the former members killed, the deleted record returned before the fix. After it, all new members exited in 3 of 3 runs.

**Cost.** One checkpoint for such a snapshot, and one LIST and one GET per log node on its receiver. While a record stays unreadable, that read repeats every 0.5 s. A node of an earlier build ignores the poll, and so still misses the loss as a new member.

**Rejected.** Periodic reads of the records on all nodes grow with the square of their number, and miss the writes that no record covers.
