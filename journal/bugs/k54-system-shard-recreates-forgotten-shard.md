# K54: the system shard creates a forgotten shard again whose replicas are on absent disks

**Found by** a developer, who enumerated the cases of [K52](k52-accept-loss-recreates-shard-of-absent-disks.md). An independent test of the first fix, by a model, showed it on real processes.

**Symptom.** The first cell returned to copies from before a resharding, and the second one started on empty disks. After `accept-loss`, the system shard created the second cell's added shard again, empty.
That cell's shards had no leader after its return to the original disks.

**Cause.** `planShardsLocked` creates each forgotten shard up to the marker of slot moves. It waited for silent nodes, but not for nodes that answer from an empty disk.

**Fix.** A heartbeat says that its node has not replaced an earlier disk yet, and such a node counts as a silent one. That also covers `--offline`. It changes no command and no stored field.
`accept-loss` also accepts no loss of the system shard while a recorded, added shard with slots has no answering replica, and a majority of its recorded voters are silent or on other disks. The data shards would wait for that shard anyway.

**Tests.** `TestSystemShardCreatesNoForgottenShardOfEmptiedDisks` and `TestAcceptLossRefusesASystemShardThatForgetsAShardOfEmptiedDisks` fail without the fix.

**Failed attempt.** The command's first check refused for any absent disk, and was omitted if any node was silent. That test found both errors.
One lost disk of three blocked an ordinary recovery, which was a regression. With the forgotten cell down, its shards were created again, and a write acknowledged afterwards was missing once the cell had returned.
The majority rule replaces both conditions: an absent majority may have every committed write, while a present majority without a replica is a rollback.
`TestAcceptLossRecoversAForgottenShardWithOneEmptiedDisk` and `TestAcceptLossRefusesASystemShardThatForgetsAShardOfSilentNodes` fail with the first check.

**Cost.** A forgotten shard waits while as many nodes rejoin or are silent as a shard has replicas. The command cannot read the waiting system shard's map, so it also refuses for a shard that the map still has.
If the majority's disks are lost, only `--offline` recovers, and the error names it.

## What remains

A node finishes its rejoin against the map. If the copies precede the whole cell, the map has no shard there, and the emptied disks rejoin at once. Only the command's check then applies,
which `--offline` omits and which needs a record of the shard. `TestKnownIssueSystemShardCreatesAForgottenShardOfAForgottenCell` shows it. The original disks stay unchanged while they are absent.
A forgotten cell that is down has the same effect, because the map lacks its nodes. If its disks return after the creation, nodes can exit and later writes can be missing.
A minority's absent disk is not awaited, although it may have the last replica. The output still calls that shard "not included".
In two runs on real processes that disk returned after the creation: no node exited, and every collection kept its later write.

Counting every later disk as absent would block the recovery of each cluster that has replaced three disks. A comparison of the shard's recorded members with their markers before the creation
would cover `--offline`, but no unrecorded shard. It was not tried.
