# J20: a read found a collection whose deletion an earlier answer had implied

**Found by** an independent test, by a model, of what [the earlier fix](reused-name-reveals-deletion.md) had left.

**Symptom.** At `max_collections=1`, a creation succeeded during the deletion of the only collection, and a later count of that one got 200 (3 of 6 rounds). Before the finalization of an upgrade from `52382ff`, a rename did the same.

**Cause.** A command waited only for the deletions of its own names, and below `RecycleBin` for none.

**Fix.** From `StateValidation`, `Apply` defers a creation, a fork or an undelete that fits the quota only without the tenant's unfinished deletions, and its client executes those.
At lower versions `Admit` delays each command that `Apply` would defer at the latest one. A first version looked only at applied deletions, and the rename still showed the bug on real processes in the first round.
The leader therefore also counts the deletions that it has admitted.

**Tests:** `TestRequestThatImpliesADeletionFollowsIt`, at versions 0, 22 and 23, and `TestRenameWaitsForAnAdmittedDeletionThatApplyWouldNotDefer`.

**Cost.** A tenant at its quota cannot replace a deleted collection while its shard is down. Until the finalization, the leader decodes each command of the catalog twice.
