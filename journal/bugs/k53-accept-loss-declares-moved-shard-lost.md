# K53: accept-loss declares a shard lost that has moved to an unrecorded cell

**Found by** an independent test of the fix of [K49](k49-unrecorded-shard-blocks-recovery.md), by a model. The build before that fix has it too, and by reading release `7af6b8b`.

**Symptom.** A shard moved to a new cell while the store refused commit records. During a restart of all log nodes, `accept-loss` with the first cell as its seeds printed that the shard
had no replica, and started a history that voided its evidence. No disk was rolled back, and the records stayed intact.

**Cause.** For a recorded shard, the command asked only the nodes that its client knew at the start, and the recorded members. Those had destroyed their replicas.

**Fix.** The [one survey](k52-accept-loss-recreates-shard-of-absent-disks.md) asks all registered log nodes for every shard. Without the map, the command needs a reported rollback.
A recorded configuration is ignored once a member has destroyed its replica, so such a shard is decided with the map, like an unrecorded one.

**Tests.** `TestAcceptLossFindsAMovedShardInAnUnrecordedCell` fails without the fix. On real processes, the command refused in three of three runs.

**Cost and limit.** Every registered log node must answer before a recorded shard is created again, as the manual already said.
By reading, a waiting system shard still hides an unrecorded cell without a seed, if the recorded members have returned to copies from before the shard's creation. Seeds in every cell prevent that.
