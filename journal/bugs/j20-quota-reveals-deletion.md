# J20: a read found a collection whose deletion an earlier answer had implied

**Found by** an independent test, by a model, of what [the earlier fix](reused-name-reveals-deletion.md) had left.

**Symptom.** At `max_collections=1`, a creation succeeded during the deletion of the only collection, and a later count of that one got 200 (3 of 6 rounds). Before the finalization of an upgrade from `52382ff`, a rename did the same.

**Cause.** A command waited only for the deletions of its own names, and below `RecycleBin` for none.

**Fix.** From `StateValidation`, `Apply` defers a creation, a fork or an undelete that fits the quota only without the tenant's unfinished deletions, and its client executes those.
At lower versions `Admit` delays each command that `Apply` would defer at the latest one. It misses a deletion that is proposed and not yet applied, so until the finalization the window shrinks to one commit.

**Test:** `TestRequestThatImpliesADeletionFollowsIt`, at versions 0, 22 and 23.

**Cost.** A tenant at its quota cannot replace a deleted collection while its shard is down. Until the finalization, the leader decodes each command of the catalog twice.
