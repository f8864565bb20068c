# K58: the listed deletion of a tenant removed the keys that a later undelete had restored

**Found by** a review of the list of revoked keys, by a model, and then shown on real processes. No release has that list.

**Symptoms.** A tenant was deleted, and undeleted with `restore_keys`. Its key worked, and later got 401 permanently:

- The bucket alone returned to a copy from between the two requests, and the system shard restarted.
- The disks returned to a copy with the tenant in the bin, from before the restart that preceded the list's last upload. The undelete followed `cluster resume`, and the store then returned.

**Cause.** A listed deletion moved an undeleted tenant to the bin only if the list also had its incarnation, but it removed the tenant's keys without that condition.
Only a pending change could supersede it. The first case has none, and in the second the list is from a later restart term than the state.

**Fix.** From `RecoveryEvidence`, and in every restore of a backup, the keys of an undeleted tenant follow the same rule: a deletion that follows the undelete lists its incarnation.

| The list has the key's deletion, and | The key |
|---|---|
| has the incarnation | Is removed, as before |
| lacks it, although the undelete was uploaded | Stays: the bucket was rolled back |
| lacks it, and the store was unreachable at the undelete in a later restart term than the list's | Stays: the undelete followed the list |
| lacks it otherwise | Is removed, as before, unless [K43](k43-late-upload-removes-undeleted-keys.md) applies. Another history may have deleted the tenant later |

A revocation stays final in every case.

**Failed attempt.** Keeping the keys of every unlisted incarnation revived a key in the last case (`TestUnlistedUndeleteRevivesNoKeyThatALaterHistoryHasDeleted`).

**Rejected, by reading.** The leader could filter the list before its command, which needs no cluster version. But after `cluster resume` an undelete can end between the two.

**Tests.** `TestListOfARolledBackBucketRemovesNoUndeletedKey` and `TestUndeleteAfterAResumptionWithoutTheStoreKeepsItsKeys` show the loss at version 23, and the fix at 24.
`TestRestoreRemovesAnUndeletedKeyOnlyAfterALaterDeletion` covers backups. Both cases passed 3 of 3 runs on real processes, and both random tests of the list passed 300 seeds at version 24.

**Cost.** One more pass over the live tenants when a restart applies a changed list.

## K59: a rolled-back bucket repeats a suspension

**Open.** The list of a bucket that alone returns to an earlier copy repeats a suspension that has ended since, at the next restart of the system shard. Another resumption ends it. `TestKnownIssueListOfARolledBackBucketRepeatsASuspension` shows it.

**Tried.** Ignoring the suspensions of a list that does not follow the state fixed that test, and failed no other of the package. It was not kept. That order rests on restart terms, which follow the clocks.
By reading, a suspension on earlier disks whose clocks are behind gives the same list, and the return to the latest disks would then end it. The tenant's keys would work again without a report, which is worse than a visible 403.
