# K49: a shard without a replica or a commit record blocks the recovery

**Found by** an independent test of [K48](k48-receipt-of-lost-shard-stops-successor.md), by a model. Release `7af6b8b` has it too. It is open.

**Symptom.** `cluster reshard` added a shard to the second cell during an outage of the store that lasted 25 s. Only that cell's disks returned to copies from before the shard's creation.
`accept-loss` exited with 0 and did not name the shard, which stayed without a leader. The resharding did not end, and every collection of both cells got 503. Further calls found no rollback.

**Cause.** `findLostShards` starts from the recorded points, and no record has that shard. The system shard still registers it and has removed its founders, so nothing creates it.
When the store returns, the controller writes a marker that covers it. In the new history, `recoverMoves` then makes every data shard wait for its answer.

**Test.** `TestKnownIssueShardWithoutAReplicaOrARecordBlocksTheRecovery` shows it. Without the outage, the command creates the shard again, and all collections serve.

**No remedy is known.** `cluster reshard` to the founding count, `accept-loss --offline` with a second call, and emptying the disks of that cell in turn did not end the wait.
