# K8 and K9: a rollback revived revoked keys, and a restore dropped valid ones

**Found by** two independent tests by models, of rollbacks and of their interaction with restores.

**Symptoms.** After a rollback, a revoked key, a rotated secret and a suspended tenant's key read records again. Within 8 s the cluster overwrote `api-keys/valid`, the only evidence, so later restores accepted them too (K8).
The restore of a backup from the lost period omitted a key that nobody had revoked (K9).

**Cause.** The object listed the valid keys of whatever state the system shard had, and only a restore read it. A missing key could be a revoked one or one whose creation was lost.

## Fix

From `StateValidation`, the object `api-keys/revoked` lists what is disabled, so it is true for every history and backup.

| Part | Why |
|---|---|
| The commands record their changes in the replicated state, until the leader has stored them | A comparison of two published lists misses a key that was created and revoked between them, and cannot tell a revocation from a lost creation after a restart |
| A revocation, rotation, suspension or resumption takes effect at once, and is acknowledged after the upload. So is the 404 of a repeated revocation | With 200 during an outage of the store, a rollback of all disks leaves no evidence anywhere. No design can keep that revocation, except by refusing every key |
| After each restart of a majority, the shard serves no key until it has applied the list | That covers undetected rollbacks. It compares restart terms for equality, so no clock matters |
| Each stored list has a random ID. A shard or a backup that knows the ID applies nothing | Otherwise a power loss would undo a resumption that was committed and not yet stored |
| The list has the restart term and the version of its last change. A later pending change of that term overrides it, except for a revocation | An independent test, by a model, undeleted a tenant with its keys while an upload was unconfirmed, and then cut the power. The IDs differed, so the list's deletion revoked those keys permanently. Making the undelete wait for the upload would only have turned its 200 into 504 |
| The keys of a deleted tenant have a status of their own | An undelete can enable them, while a revocation is final |

| Rejected, by reasoning | Why |
|---|---|
| One list of valid keys per history | An undetected rollback starts no history |
| Apply the list of valid keys if its version is higher | The skip after a restart, and a return to the disks of an abandoned history, both break that order |
| Upload before the commit | No key could be revoked during an outage of the store |

**Tests:** `TestRollbackRevivesNoDisabledKey`, `TestRevocationIsAcknowledgedOnlyOnceTheStoreHasIt`, `TestAcknowledgedRevocationsSurviveRandomRollbacks`, `TestRestartedShardServesKeysWithoutTheListOnlyAfterAResumption`,
`TestUndeletedKeySurvivesARestartBeforeTheListHasIt`, `TestPendingUndeleteDoesNotOverrideALaterDeletion`, and `TestAcceptedLossRevivesNoKeyAndDropsNoneOfANewerBackup` on whole nodes.

## Cost

- Each of those four requests takes one GET and one PUT. During an outage of the store it takes effect and gets 504. A rotation then returns no secret, so create a key instead.
- The list grows by 12 bytes for each revoked key and deleted tenant, and never shrinks, because a disk's copy can have any age. Each change rewrites it.
- After a restart of a majority, tenants and keys wait for one GET. After `cluster resume` they wait until it has failed, for up to 10 s. A damaged object stops them until it is deleted.
- `api-keys/valid` is still written, for the backups from before the finalization.

## Deletions and resumptions

At first a tenant's deletion did not wait for the upload, and the list had no resumptions. So a rollback could return a tenant with its keys, or suspend it again.

- A deletion and a reset now wait as a revocation does, and so does the 404 of a repeated deletion. In an outage of the store they take effect and get 504. Delaying the deletion's last step instead would have blocked the undelete and the name.
- The list keeps each resumption, in 12 bytes for the tenant and for each key. A restart applies it only if the list's restart term and version follow the state's last change, so the list of a rolled-back bucket ends no later suspension.
- Two attempts failed `TestAcknowledgedRevocationsSurviveRandomRollbacks`, which now requires the resumptions too. Versions alone do not order two histories, because their skip follows the restart.
  And a key that a rollback had removed before the resumption was still listed as suspended, so the tenant's own entry now decides.

`TestTenantDeletionIsAcknowledgedOnlyOnceTheStoreHasIt` and `TestRollbackRepeatsAResumptionUnlessTheListPrecedesTheSuspension` fail without these fixes.
A restored cluster kept its source's checked term, and so created no list until its first revocation, as an independent test by a model noticed. The restore now clears that state (`TestRestoredClusterCreatesItsOwnRevocationList`).
Rollbacks across the finalization are [K32](k32-rollback-across-the-finalization.md).

## A listed resumption ended a repeated suspension

**Found by** an independent test of the listed resumptions, by a model. No release has it.

**Symptom.** A node started on a copy with a suspended tenant during an outage of the store, and the operator resumed the cluster. A suspension got 200. When the store returned, the list's resumption ended it.

**Cause.** A command that changed nothing recorded nothing, so the request did not wait for the list.

**Fix.** Every suspension and resumption is recorded, so it gets 504 in that outage. That response says that the change is in effect, so the pending change also stores the last restart term in which the list was unreachable.
It overrides the suspensions and resumptions of a list from an earlier term, but never a deletion. At first it did override one, if the skip of versions preceded it, so the second test failed intermittently.

**Tests.** `TestRepeatedSuspensionInAnOutageOverridesTheList` and `TestResumptionInAnOutageDoesNotOverrideAListedDeletion` fail without the fix.

**Cost.** A suspension or resumption that changes nothing also takes one GET and one PUT.

## A resumption ended a suspension under another incarnation

**Found by** an independent test of the listed resumptions, by a model. No release lists resumptions.

**Symptom.** A tenant was deleted and undeleted. The disk returned to a copy from before that, and the tenant was suspended. After the return to the latest disk, its key worked.

**Cause.** The entry of a resumed incarnation overrode every suspended key, also one that was suspended later under the earlier incarnation.

**Fix.** A suspension also lists each pair of a key and the incarnation, until a resumption with that key. A resumed incarnation overrides only the keys that have such a pair.
`TestSuspensionUnderAnEarlierIncarnationOverridesAResumption` fails without that.

**Cost.** 12 more bytes per key of a suspended tenant. The list still has no order, so by reading, a key that has missed a resumption and is then suspended under another incarnation stays enabled on the first one.

## A deleted tenant was live again, and a suspension missed an undeleted one (K40)

**Found by** independent tests by models: one of the list's fix, and one with random changes and returns of the disk.

**Symptoms.** If the catalog had lost a deletion too, the tenant was live again with its records. A suspension missed a copy that shared neither the incarnation nor a key.
A tenant that was suspended in the bin of a copy stayed so, although it had been undeleted and resumed.

**Causes.** The list only disabled keys. It named incarnations, which an undelete changes. And resumptions were applied only to live tenants.

**Fix.** A tenant has a *lineage ID* that outlasts an undelete. Suspensions, resumptions and deletions are listed under it. The command that applies the list moves a deleted tenant to the recycle bin, and resumes bin entries too.
A restore of a backup deletes no tenant, as before.

| Rule against the deletion of a live tenant | Why |
|---|---|
| The tenant goes to the bin, also after a permanent deletion | A wrong deletion can be undone. The reconciliation treats collections alike |
| An undeleted tenant is deleted only if the list also has its incarnation | The upload of that entry removed the lineage's deletion, so a listed one is later. The list of a rolled-back bucket lacks it. Versions and terms cannot order two histories |
| A rolled-back state drops its pending deletions | Their second upload deleted the undeleted tenant after a return to the latest disks |
| The deletion that a reconciliation repeats does not list the lineage | The catalog also deletes the source of an undelete |
| A source that returns to the bin beside its successor gets a new lineage | Otherwise the deletion of one copy would delete the other |
| An undelete waits for the upload, for up to 2 s | A rollback directly after its 200 put the tenant into the bin. A wait without a limit would make undeletes fail in an outage of the store |

**Tests.** `TestRollbackOfAllShardsMovesADeletedTenantToTheRecycleBin` and `TestSuspensionReachesAnIncarnationWithoutACommonKey` were the expected failures. `TestDeletionWithoutLocksStopsCountingForTheName` covers the usage. `TestLastDeletionAndSuspensionSurviveRandomRollbacks` also passed 1,500 seeds.
A test in `tenant/lostdeletions_test.go` or that random one fails without each of the four middle rules. The random test on real processes passed with the three seeds that had failed.

**Cost.** 12 more bytes in the list for each deleted tenant, undelete and suspended tenant. An undelete takes one GET and one PUT longer. The reconciliation waits for the list.
A deletion that is repeated from the list takes no locks, so a query node's cached key can still write for a moment. Those records reach the bin.

## What remains

- An undelete below `StateValidation` starts a new lineage, so only common keys link its incarnations. So does the undelete of a tenant whose earlier undelete the system shard has lost, which has no keys.
  That is the rest of K40: `TestKnownIssueSuspensionMissesAnIncarnationFromBeforeAnUnfinalizedUndelete`.
  **No complete fix exists.** `7af6b8b` stores no link between the two incarnations, and the purge removes the source's entry within seconds. The state then equals one in which the tenant was deleted permanently and another got its name,
  and a suspension of that one must not reach the first.
  **Failed attempt.** An upgraded leader listed the keys that an unfinalized undelete drops as revoked, which is the only status that stays true under a leader of `7af6b8b`. The earlier key then got 401, although the suspension was still undone.
  But after a rollback to the bin, an undelete with `restore_keys` returned a working key, and the next leader revoked it permanently. That is as likely as K40, so the attempt was removed.
- Incarnations that a rollback issues again are [K47](k47-listed-deletion-matches-reissued-incarnation.md).
- Below `StateValidation`, only revoked and rotated keys are listed, from the replicas' memory, and each new leader revokes them again with the old command (`TestRevocationBeforeTheFinalizationIsRepeatedAfterARollback`).
  No request waits, so a key can work for a moment after a rollback, and one that was revoked in an outage of the store can return. A suspension is not listed, because a leader of `7af6b8b` would not remove it at the resumption.
- K9 remains for a backup from before the finalization. Only `api-keys/valid` has the revocations that `7af6b8b` made.
