# R2: an emptied shard kept the names of deleted tenants and databases

**Found by** an independent test of slot moves, by a model.

**Symptom.** After a cluster had shrunk, both names of a permanently deleted tenant stayed in the checkpoint store.

**Cause.** A source keeps its databases when their collections leave, and deletions reach only the owners of slots. The target of an aborted move keeps the hidden databases that were copied ahead.

**Fix.** From `StateValidation`, the leader of a shard without slots and copies removes all its databases and tenants. That also covers shards that were emptied earlier.
A move omits the hidden databases that its target has reported, so the target counts these removals, and refuses a copy that was made for an earlier count.

**Rejected.** Removing them in the release of the last slots, which misses both other cases. Sending deletions to every shard, which makes them depend on idle ones.

**Tests.** `TestShardWhoseSlotsHaveMovedStoresNoName` found both names without the removal. `TestMoveRestoresTheHiddenDatabasesThatItsTargetHasRemoved` has the race with a move.

**Cost.** A new command, and a field in the slot state and in a transfer. A removal can abort a move to that shard, at most once per 1/128 of `--purge-age`, or per minute.
