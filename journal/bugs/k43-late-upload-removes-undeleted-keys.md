# K43: a late upload removed the keys of an undeleted tenant

**Found by** a review of the list of revoked keys, by a model, and then shown by a test on virtual time. No release has that list.

**Symptom.** The upload of a tenant's deletion arrived after a restart of all nodes had read `api-keys/revoked`. The tenant was undeleted while further uploads failed. A second restart removed its keys.

**Cause.** A pending change superseded a listed status only if the list came from the last applied restart term. The late list came from an earlier one.

**Fix.** A pending change also supersedes a listed deletion if the machine has applied a list in a later restart term than that list's. It then already has every deletion that the term had acknowledged.
A revocation stays final, and so does the deletion of a live incarnation.

**Test.** `TestLateUploadOfADeletionRemovesNoUndeletedKey` fails without the fix. It was not run on real processes.

**Cost.** None. The command that applies the list needs `StateValidation` already.
