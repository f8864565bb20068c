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

## Keys before the first read, and a lost resumption

**Found by** the same independent test.

**Symptoms.** After a rollback that nobody accepted, an unfinalized leader served disabled keys until its first GET of the list returned. A tenant that was suspended in the copy, and resumed after the finalization, was suspended again.

**Causes.** A wait after every restart of a majority would have caused 500s on gateways of `7af6b8b`. And a state of version 22 does not store when a tenant was suspended, so the suspension could have followed the rollback.

**Fix.** Version 22 already has a replicated event after each restart of a majority: the skip of the tenants' versions. An upgraded leader now delays it until it has applied the list, or has failed to read it.

- While the skip is due, the leader refuses the reads that declare that they repeat a refusal. A gateway of `7af6b8b` is served as before. A later leader sees the skip, so an election in an outage of the store causes no second wait.
- A suspension waits for the skip. So a state whose version is below the list's has no suspension from after the rollback, and the listed resumptions apply.
- The leader now revokes the listed keys before it serves any. It had served them from the end of the GET.

**Tests.** `TestUnfinalizedLeaderServesNoKeyBeforeItHasReadTheList` and `TestRollbackToBeforeTheFinalizationKeepsAResumption` were the expected failures.
`TestListedResumptionEndsNoLaterSuspensionOfADowngradedCluster` and `TestUnfinalizedShardWaitsOncePerRestartForAStalledStore` check the limits.

**Cost.** After a restart of a majority in an unfinalized cluster, keys wait for one GET, or 10 s if the store stalls. Suspensions and new tenants wait up to a second longer.

**Rejected.** Comparing the restart term of each suspension's log entry with the list's. A checkpoint of version 22 does not have that term.

## What remains

- If the skip precedes the list, the resumption is still lost (`TestKnownIssueDowngradeAfterARollbackUndoesAResumption`). That needs `7af6b8b` as the first leader on those disks, or a failed first read of the list.
  The state then equals one in which the tenant was resumed and suspended again after the rollback, but for the number of changes.
- A leader or a gateway of `7af6b8b` does not wait for the list. Such a leader can also acknowledge a suspension in the second before its skip. If it then ends without the skip, a listed resumption ends that suspension.
  `TestKnownIssueListedResumptionEndsASuspensionThatPrecedesTheVersionSkip` shows it, with a service without the list as that leader.

**No fix exists where `7af6b8b` leads first.** It stores no time or version of a suspension, and its checkpoint has no restart term. So the upgraded leader finds a suspended tenant, a listed resumption, and in each case one of two equal states:

| The state | Its suspension may be from before the rollback | Or from after it |
|---|---|---|
| Has the skip | `7af6b8b` only started on the copy | It also acknowledged a new suspension |
| Lacks the skip | The copy has it | `7af6b8b` acknowledged it, and stopped |

Any rule is wrong for one column of each row. The present one assumes the likelier column without the skip, and keeps the suspension with it.

**Failed attempt, for a failed first read.** The leader delayed the skip until a read of the list had succeeded. The skip also releases keys, suspensions and new tenants, so an unfinalized cluster then
served no key during an outage of the store, even after `cluster resume`. `TestUnfinalizedShardWaitsOncePerRestartForAStalledStore` failed. Delaying only the skip would still stop suspensions for the whole outage,
and version 22 has no other replicated event that ends the wait of later leaders. A repeated suspension is visible, and one resumption ends it, so the attempt was removed.
