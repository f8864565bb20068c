# K32: a rollback to before the finalization ended suspensions and deletions

**Found by** an independent test of [the fix of K8](k8-rollback-revives-revoked-keys.md), by a model.

**Symptom.** The disks returned to a copy from before the finalization. Tenants that had been suspended or deleted after it read records again. A day later, the next finalization applied those entries, also to tenants that had been resumed.

**Cause.** At version 22 a leader repeats only the listed revocations, and no resumption reaches the list.

**Fix.** Only a finalized cluster stores a list with an origin. A leader below version 23 that reads one repeats the finalization at once, whatever `--finalize-delay` says, and serves no key until it has applied the list.
A node that is down does not delay that, because every node had the new binary before the rollback. A node that reports an older binary does, and the leader logs its name.

| Rejected, by reasoning | Why |
|---|---|
| Repeat the suspensions with the earlier command | Each new leader would repeat them, also after a resumption |
| List resumptions from the replicas' memory too | The replay of a rolled-back log would end a later suspension |
| Move the entries from the list into the log | A second rollback to the same copy would lose them |
| Let every unfinalized leader wait for the list | Query nodes of `7af6b8b` would get errors during a rolling upgrade |

**Test.** `TestRollbackToBeforeTheFinalizationKeepsSuspensionsAndDeletions` fails without the fix. The script on real processes passed 3 of 3 runs.

**Cost.** After such a rollback, tenants and keys wait for one heartbeat of each node, or 5 s if one is down. Disks from before the finalization allow a downgrade only if the earlier binary is the first to start on them.

**Failed attempt.** At first the leader served keys until it had read the list, which could take a second. The test failed in 6 of 60 runs, and a resumption in that second was undone. The test now delays the list by 2 s.
After an accepted loss, an unfinalized leader serves no key until its process has tried the list once. In an outage of the store that takes up to 10 s.

## That wait failed requests in rolling upgrades

**Found by** an independent test of this fix, by a model. No release has it.

**Symptom.** In a cluster that had ever accepted a loss, gateways of `7af6b8b` answered 500 while each upgraded leader first read the list.

**Cause.** The wait depended only on a history above 0, which lasts forever, and `7af6b8b` does not repeat the refused read.

**Fix.** A leader waits only if its replica has taken part in the restart of a majority since its start. Every rollback includes one, and a rolling upgrade does not.
A comparison of restart terms would not do, because the term of the acceptance can still be the latest at the upgrade.
A read of the list that the end of a leadership had canceled also counted as an attempt, and no longer does. That was found by reading.

**Tests.** `TestRollingUpgradeAfterAnAcceptedLossDoesNotWaitForTheList` and `TestReadCanceledByALostLeadershipIsNoAttemptToReadTheList` fail without the fixes.

**Cost.** After a restart of a majority in such a cluster, also of its only log node, gateways of `7af6b8b` can still answer 500 during each new leader's first read.

## What remains

- After a rollback that nobody accepts, an unfinalized leader serves the keys of the copy until its first GET of the list returns (`TestKnownIssueUnfinalizedLeaderServesKeysBeforeItHasReadTheList`). So does one that has restarted alone after the acceptance.
  A wait after every restart of a majority would cause those 500s in each upgrade of a single log node. While `7af6b8b` runs on those disks, nothing reads the list, and the next upgrade applies it.
- A tenant that is suspended in the copy, and was resumed after the finalization, is suspended again (`TestKnownIssueRollbackToBeforeTheFinalizationUndoesAResumption`). The same independent test found it.
  A state of version 22 does not store when a tenant was suspended, so the copy looks like one in which `7af6b8b` has acknowledged a new suspension after the rollback. Applying the resumption would end that one.
