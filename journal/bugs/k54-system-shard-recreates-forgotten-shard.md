# K54: the system shard creates a forgotten shard again whose replicas are on absent disks

**Found by** a developer, who enumerated the cases of [K52](k52-accept-loss-recreates-shard-of-absent-disks.md). It was shown on virtual time only.

**Symptom.** The first cell returned to copies from before a resharding, and the second one started on empty disks. After `accept-loss`, the system shard created the second cell's added shard again, empty.
That cell's shards had no leader after its return to the original disks.

**Cause.** `planShardsLocked` creates each forgotten shard up to the marker of slot moves. It waited for silent nodes, but not for nodes that answer from an empty disk.

**Fix.** A heartbeat says that its node has not replaced an earlier disk yet, and such a node counts as a silent one. That also covers `--offline`. It changes no command and no stored field.
`accept-loss` also accepts no loss of the system shard while every node answers and an absent disk may have a recorded, added shard with slots. The data shards would wait for that shard anyway.

**Tests.** `TestSystemShardCreatesNoForgottenShardOfEmptiedDisks` and `TestAcceptLossRefusesASystemShardThatForgetsAShardOfEmptiedDisks` fail without the fix.

**Cost.** A forgotten shard waits while as many nodes rejoin or are silent as a shard has replicas.

## What remains

A node finishes its rejoin against the map. If the copies precede the whole cell, the map has no shard there, and the emptied disks rejoin at once. Only the command's check then applies,
which `--offline` omits and which needs a record of the shard. `TestKnownIssueSystemShardCreatesAForgottenShardOfAForgottenCell` shows it. The original disks stay unchanged while they are absent.

Counting every later disk as absent would block the recovery of each cluster that has replaced three disks. A comparison of the shard's recorded members with their markers before the creation
would cover `--offline`, but no unrecorded shard. It was not tried.
