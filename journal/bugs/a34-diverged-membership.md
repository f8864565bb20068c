# A34: the system shard's replicas differed after an upgrade

**Found by** an independent test of upgrades (`upgrade_replica_comparison.py`).

**Symptom.** After a rolling upgrade from `49a45f1`, only the first upgraded replica had `NodeCells` and `ShardCells`, and `MapVersion` differed. No wrong answer was seen.

**Cause.** A replica of an earlier release drops the fields of a plan that it does not know. The leader compares a plan only with its own state, so it never sent them again.

**Fix.** One second after the first heartbeat that it gets from a log node's process, the leader copies its membership state to all replicas through the log.
One plan stores a token, which every later command clears, and a second plan replaces the state if the token is still there.
Every upgrade restarts the log nodes, so this also repairs a cluster that `e462288` left with different replicas.

**Tests.** `TestReplicasConvergeAfterAnElectionAndAfterARestart`, `TestStateCopyDoesNotUndoAnInterveningCommand`.

**Cost.** Two commands, one of the size of the state, after each election of the system shard and each start of a log node.
The leader's state prevails, even if it was upgraded last; the planner then derives the missing fields again.

**Rejected.** Repeating only the layout would leave the other new fields different. `MapVersion` cannot tell whether a copy is stale, because it is one of them.
