# A42: an accepted rollback damages the backups of the discarded history

**Found by** an independent test of operator tools, as a suspicion. `accepted_rollback_damages_backup.py` confirms it on real processes.

**Symptom.** All log disks return to copies from before a verified backup. The operator deleted `commits/` to accept the loss. The backup is intact
after the start, and is then damaged within seconds. Each case failed in its one run, and passed with `--control`.

**Cause.** Everything that protects a backup is replicated state, and is rolled back too.

| Case | Rolled-back state | Effect |
|---|---|---|
| `overwrite` | `jobTable.nextEpoch` | The first flush overwrites a segment of the backup |
| `deletion` | The backup's holds | A segment from before the copy is deleted with its collection |
| `manifest` | `registry.LastID` | The next backup replaces the manifest |

**Designs that were rejected by reading.** None was implemented.

- Epochs from the wall clock, as in a restore, end the overwrites. But `queueOrphans` then accepts all blobs of the discarded history, so the sweep deletes them.
- A conditional upload fails the job, whose revocation deletes the epoch's prefix.
- Skipping backup IDs makes `isDropped` true for them, so `sweepStore` deletes those backups.

**Fix.** `cluster accept-loss` creates `histories/N` with `If-None-Match`. That number is the only state that the rollback cannot take.

| Part | Change |
|---|---|
| Commit records | Their key ends with N, so their format is unchanged, and a void one needs no GET. A receipt counts only if a record of N has its ID |
| `histories/N` | It is a record with the points of the shards that reported no loss. A cell that was down during the command is therefore still checked |
| Nodes | They learn N from the command, a poll, their start, or a check after each minute with an upload. A majority whose own records are missing waits |
| Data shards | They plan no job until `CommandStartHistory`. That revokes the jobs, skips 2^32 epochs per history, and moves all blobs and the deletion queue under one hold. The orphan sweep spares earlier epochs while it exists |
| Backup registry | It skips to ID N × 10^9. That ID is an entry like an export's, so the existing expiry releases the holds. Until then the sweep deletes no file of a lower ID |

The entry lasts from the end of the newest stored backup to the latest expiry of any. The remaining time by the wall clock would be zero after a long outage, exactly when the backups have no successor.

**Also rejected.**

- Adopting the stored manifests and their holds. Each shard would have to read every backup's checkpoint to learn its blobs.
- N as the high bits of the epoch. A restored cluster inherits its epochs, but starts at history 0. The skip is relative instead.
- Refusing to start a disk of another history. The accepted disks have an earlier number too. A latest disk that returns later is found by the existing comparison of logs.

**Before the finalization.** Both commands need the cluster version, and a stopped system shard cannot be finalized. The rolled-back disks may also precede a finalization. So the log accepts first, the machines
issue no keys, and the command then finalizes. It refuses while a reachable node runs `52382ff`, and the poll answers of such a node no longer count. On real processes, a cluster that `52382ff` had founded was refused with one old node,
and then accepted, finalized and kept its backup (one run).

**Cost.** Purges are late by up to one retention. A start makes a second LIST, and a node with writes one LIST per minute.

**Tests.** All three cases of the script pass. `backup/history_test.go` fails without each of these: the skip of epochs, the orphan rule, the emptied queue, the sweep's rule, the planner's wait and the reset in a restore.
The planner's wait first survived its removal, because the test's two collections had random IDs and often different shards.

## A start of `52382ff` after the command

That release ignores `histories/`, so after `--offline` it reused the keys of the lost history. But none of its nodes uses the bucket before it has read `identity/endpoints/` in format 1.
The command now first rewrites those records in format 2, with equal content. Marking the log disks instead would not work, because the command has no access to them.
A compactor that keeps running has passed that check, and an old log node that cannot reach the store could still give it a job. So `--offline` requires stopped compactors too.
A bucket of `49a45f1` has no such records, and is not marked.

## A rollback that needed a second command

A tester's disks were from before a `cluster add`. That run's logs are lost. In-process runs with 1 or 3 added nodes, which were running, restarted, empty or down, found three causes.

| Cause | Fix |
|---|---|
| A moved shard polls its recorded configuration, and reports a loss only when the added node has answered. The command accepted one reading of the reports | It waits up to 10 s for such shards, and names those that remain. Accepting them too would discard writes that the silent node may hold |
| A shard that had moved wholly to nodes that are now empty reported `data` and no loss, so no number of commands released it | It reports the loss too |
| A poll that was queued before the new history was sent with the new number and the void configuration. The peers learned that configuration again, and waited for its nodes | A canceled round loses its configuration. `TestShardReportsTheLossOfAMoveToNodesThatAreNowEmpty` failed in at least 5 of 15 runs before, and in 0 of 30 after |

## Counters that a rollback repeats

**`VersionCache`.** A rollback to before a finalization lowered the shard's version, while a surviving client kept the higher one. Leaders refuse a new command then, but would ignore a new field (I14).
The client now sends the highest version that it has read with each probe. A leader below it gives no route, and activates that version again, first in the system shard.
Clearing the cache at a new history was rejected: a request can pass the check before its client notices the rollback, and a rollback without evidence has no history.
Test: `TestCachedVersionStaysActiveAfterARollbackOfItsActivation`.

**The segment feed.** A reader that was paused until the feed had its earlier length again got no gap. It missed removals, so deleted segments stayed in its disk cache. Answers do not depend on the feed.
Positions now have an origin that derives from the term after the last restart of a majority, which every rollback includes. That changes no message or stored field, and costs each cache one scan of the shard.
Tests: `TestPositionOfALostHistoryHasAGap`, `TestRestartTermChangesOnlyWhenAMajorityRestarts`.

## A lost collection returned empty

**Symptom.** A shard had lost a collection that its catalog still had. The next listing created it again, so reads got 200 without records, and `verify` passed.

**Cause.** Four paths took "the shard lacks it" for "its creation is unfinished".

| Path | Fix |
|---|---|
| A listing or a lookup | It executes the catalog's unfinished intent, if there is one. That costs one more read, only for a missing collection |
| A fork or an undelete | In a history above 0, a missing source gives no fork |
| A restore of a backup | A backup of such a history omits a collection that its shard's checkpoint lacks. If that was created during the backup instead, its absence is an earlier state too |
| `verify` | It compares each catalog and recycle bin with the shards. The stored list of lost slots is deleted |

**Rejected.** Deleting lost collections in `accept-loss`: the next `get_or_create` would return an empty one without an error. A stored flag per collection: the absence of the intent already says it.

**Cost.** `verify` keeps all collection IDs in memory, and reads each tenant's catalog. After a loss, the undelete of a collection whose creation never reached its shard counts as lost, although it had no records.

The controller now also repeats a database deletion in the catalog that has lost it.

`--offline` could not be followed by the creation of a lost shard, because the new history had voided the only list of its members. `histories/N` now keeps that list as `VoidConfig`.
On real processes with two cells, 2 shards were split into 8 and one cell was rolled back (one run each). Before, the second command found no rollback, and listings got 503.
Now it created 3 shards, and `verify` named the same 9 collections, 5 of them in the bin, before and after a listing.

Stopped compactors are needed only beside a log node of `52382ff` that cannot reach the store. The command can write only to the bucket, which neither released process reads then, so their executions with and without it are equal.

## The system shard lost changes of tenants

**Symptoms.** A deleted tenant was listed again, and its keys were valid. The repair needs an incarnation to identify one tenant, and checking that showed a second bug:
an incarnation is the count of tenant changes, which a rollback lowers. A new tenant with the same catalog shard got the databases of a tenant whose creation was lost (P6).

**Fix.** The controller asks each catalog which live incarnations it has deleted, and runs the ordinary deletion for those. Each restart of a majority raises the count to its term times 2^16. Creations and undeletes of tenants wait for that, for up to about a second.

**Rejected.** The first version raised the count once per history. That needed a stored field and its reset in a restore, and missed the rollbacks that no record reveals (A24).

**Tests.** `TestAcceptedLossRepeatsTheTenantDeletionsThatTheSystemShardHasLost` and `TestTenantOfANewHistoryInheritsNoDatabaseOfALostTenant` fail without the fix.

### The data of a lost tenant

**Symptom.** A tenant whose creation or undelete was lost kept its collections forever. Data shards compare only names, so a new tenant with its name could read and write them by ID (P6).

**Fix.** The controller reads the owners of all catalogs' databases, and then the system shard's incarnations in one linearizable read. In that order, a concurrent creation is never unknown.
It recycles each unknown incarnation in its catalog, and then adds a bin entry to the system shard. Both steps name the incarnation and take no lock, so a successor is unaffected.

**Rejected.** A permanent deletion needs no new command. But after a lost undelete, the unknown incarnation has the only copy of data that predates the rollback.
Refusing IDs of another incarnation in the gateway purges nothing, misses IDs of version 4, and reverses the rule of [A7](a7-tenant-incarnations.md) that no ID locks a tenant out.

**Tests.** `TestAcceptedLossRecyclesTheTenantsThatTheSystemShardHasLost` fails without the fix. `TestOnlyAPastIncarnationWithoutATenantIsUnowned` covers each state of an incarnation.

**Open.** No other shard has evidence of a revoked key. A lost tenant's collections stay usable by ID until a loss is accepted and all shards run.
Below the cluster version `RecycleBin`, the controller retries their move at each step until the finalization. A lost purge or undelete leaves an empty tenant in the recycle bin until it expires.
[One rule](accepted-loss-discards-undeleted-data.md) has since replaced the repeated deletions, and removes those entries.
Below cluster version 2, a rollback still reissues incarnations.
