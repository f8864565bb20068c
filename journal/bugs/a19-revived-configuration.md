# A19: former members revived an old configuration

**Found by** the model of [the restart rule](../decisions/restart-rule.md), and reproduced by an independent test with `former_members_revive_old_configuration.py`.

**Symptom.** Two nodes were replaced as dead. Later the third returned to a disk copy from before that, and the two returned, one with an empty disk. While the
current replicas were paused, the three formed a second group, which served a deleted record and accepted writes.

**Cause.** A poll finds the current members only through a chain of configurations on the polled disks. The emptied disk held the only link.

**Fix.** [The commit records](a24-rolled-back-majority.md) hold each shard's committed configuration, and a start polls the members of the newest one.
A start may otherwise continue without the object store, but not while a voter answers from an empty disk. It then reports the reason `store`.

**Test.** `multiraft` `TestFormerMembersDoNotReviveAnOldConfiguration`, with and without the store. Without the fix a write succeeds in the old configuration.

**Cost.** A restart beside an emptied voter now needs the object store, as the emptied node itself always did.

**Rejected.** Retiring every node that is replaced as dead would stop it from returning by itself. An empty disk could also relay the recorded configuration
in its answer, but the released binaries count any configuration as data, which breaks rule 4.

**Remaining case.** If no record was uploaded since the first replacement, the old members and the store are in the same state as after one emptied disk
in the old configuration, from which the shard must recover. That needs a store outage from that replacement until the current replicas fall silent.
