# B37: a leader of `49a45f1` could not add a replica on an upgraded node

**Partly fixed.** Found by a test of replacements in a mixed cluster (`replacement_in_mixed_cluster.py`). [The restart rule](../decisions/restart-rule.md) had predicted it.

**Symptom.** One of four log nodes is upgraded, and another fails for good (`replica_move_stalls_in_rolling_upgrade.py`). A move to the upgraded node stalled
while `49a45f1` led the shard. After a restart that node was not ready, because it lacked a replica that was placed on it.

**Cause.** Only the process that a learner's entry names may create the replica. Entries of `49a45f1` name none, so `checkSnapshot` refused the snapshot.

**Fix.** The rule only has to keep a second process from creating the same replica. A learner without a name is now accepted by two kinds of session:

- The one that created the node's incarnation. The entry has that incarnation, which no earlier process had. This covers new nodes and empty disks.
- The node's first process after `49a45f1`: neither the object store nor its directory had a registration. A rollback of the disk cannot repeat that state.

The second kind cannot exclude a replica that `49a45f1` created and that a rollback removed before the upgrade. That needs a disk copy from before the upgrade,
which was already documented as unsafe, and a snapshot that still lists the replica as a learner.

**Tests.** `TestOnlyAFirstSessionCreatesALearnerWithoutABootID` and `TestProcessIsFirstOnlyWithoutAnyRecordOfAnEarlierOne`.
`replica_moves_under_old_leader.py --control` replaced, added and drained a node under writes, and then finished the upgrade. No write failed or was lost (one run each).

**Cost.** No further request, and no change of a format or protocol.

**What remains.** The move still stalls if the upgraded node has restarted again before it gets the replica (that script without `--control`).
These options were rejected, all but the third by reasoning.

| Option | Why not |
|---|---|
| Accept such a learner in every process | A node could create the replica, acknowledge entries as a voter, be rolled back, and create it again from a stale leader's snapshot. It would then vote without those entries |
| Claim each such replica in the object store | `49a45f1` also drops the name from an upgraded leader's entry, whose replica was created without a claim. Claiming every replica would stop all moves during an outage of the store |
| Accept it as unconfirmed, so that it polls | A poll needs every member, and so the dead node. A prototype passed `--case drain`, which fails without it, but still stalled after a kill (one run each). It was not kept, because it widens the restart rule and leaves the replacement stalled. Omitting a silent member is [unsafe in general](../decisions/restart-rule.md#options) |
| Transfer the leadership, or select another node | Here no voter of the shard is upgraded, and no other node is left |
| Report the node as ready | The operator would restart the next node while the shard has only two running replicas |

## Follow-up: a stale map after a drain

**Found by** an independent test of this fix (`upgraded_node_keeps_stale_map.py`).

**Symptom.** The first upgraded node led the system shard, was drained, and was added again after the upgrade. It kept its old map, so leaders undid each other's
configuration changes about three times per second. No write failed.

**Cause.** `49a45f1` stores no `MapVersion`, so later leaders had a lower one than the node's watch asked for. A leader raises its version above any that a heartbeat
reports. Heartbeats reported that of the current map, which the node lists of a leader of `49a45f1` had reset.

**Fix.** Heartbeats report the version of the watch, in every role. **Test.** `TestMemberFollowsALowerMapVersionAfterNodeLists`. **Cost.** None.

## Follow-up: the only upgraded node loses its disk

**Found by** the same test (`first_upgraded_node_cannot_rejoin.py`). `e462288` fails too.

**Symptom.** That node waited for the cluster ID until a second node was upgraded, which the procedure forbids while one is down.

**Cause.** An empty directory took its ID only from a peer, and `49a45f1` has none.

**Fix.** It takes the ID of an upgraded prefix if it has registered there at its current address, and a running log node of `49a45f1` lists that address in its route.
A new cluster on a used prefix has no such peer, and neither has one that lost all its log disks.

**Test.** `TestEmptyDirectoryAdoptsTheUpgradedIDOnlyAsARegisteredAndListedMember`.

**Cost and limits.** One GET and one call per attempt. A node that loses its disk before any node was upgraded must first rejoin with `49a45f1`, and one that also changes its address still waits.
As for a directory with a log, the rule cannot distinguish two clusters from `49a45f1` with equal names and addresses, if one is given the other's prefix.

**Rejected.** Accepting any peer that lacks the identity method, because a query node lacks it too.

**Removed** with the rolling upgrade from `49a45f1`, together with both tests. A leader replaces a stored learner without a boot ID, like any whose node has restarted.
