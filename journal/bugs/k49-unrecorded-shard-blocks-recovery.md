# K49: a shard without a replica or a commit record blocks the recovery

**Found by** an independent test of [K48](k48-receipt-of-lost-shard-stops-successor.md), by a model. Release `7af6b8b` has it too.

**Symptom.** `cluster reshard` added a shard to the second cell during an outage of the store that lasted 25 s. Only that cell's disks returned to copies from before the shard's creation.
`accept-loss` exited with 0 and did not name the shard, which stayed without a leader. The resharding did not end, and every collection of both cells got 503. Further calls found no rollback.

**Cause.** `findLostShards` starts from the recorded points, and no record has that shard. The system shard still registers it and has removed its founders, so nothing creates it.
When the store returns, the controller writes a marker that covers it. In the new history, `recoverMoves` then makes every data shard wait for its answer.

`cluster reshard` to the founding count, `accept-loss --offline` with a second call, and emptying the disks of that cell in turn did not end the wait.

**Fix.** `accept-loss` also reads the placement map. A shard is lost if the map has it without founders, no record has its members, and no registered log node has a replica.
It then takes the path of a recorded one: the command names it, voids its receipts, and creates it again on its desired replicas. Only the command has changed.

| Case | Result |
|---|---|
| The system shard waits for the history too | The command repeats the search once that serves, and starts a second history for the shards that it finds |
| The shard still has founders | It is omitted, because a group must not get two sets of founders ([K50](k50-marker-keeps-receipt-of-unused-shard.md)) |
| A registered log node does not answer | It is omitted, because that node may have a replica |
| A log node may have another disk | It is omitted, because that disk may have a replica. The first check of this relied on the records, which caused [K52](k52-accept-loss-recreates-shard-of-absent-disks.md) |

**Tests.** `TestAcceptLossCreatesAShardWithoutAReplicaOrARecord` and `TestAcceptLossCreatesAnUnrecordedShardOfAWaitingSystemShard` fail without the fix.
`TestShardIsLostOnlyIfNoDiskMayHaveAReplica` has the omissions. On real processes, no collection served before the fix, and the resharding ended in three of three runs with it.

**Cost.** `accept-loss` asks every log node once more, and takes 2 s longer while the system shard waits.
