# F19: a successor got other replicas than the dead node's

**Found by** independent tests of the log and of the operator's procedures (`early_successor_joins_wrong_cell.py`, `successor_gets_other_replicas.py`).

**How it showed.** A successor that started within 5 s of the failure ended with 4 of the dead node's 30 shards, and whole shards changed their cell.

**Cause.** The failed node still counted as live, so the successor counted as growth. The planner's model showed a wider fault: with 4 to 8 nodes
a late successor did too. It formed another cell, joined the wrong one, or took replicas for balance.

**Fix.** A new node joins no cell until every node of its zone has sent a later heartbeat or is down. If one is down, the new node stays in reserve,
and inherits that node's cell and all of its replicas when it is dead or drained. If the node returns, the new one joins as usual.

**Tests.** `TestSuccessorThatJoinsAtOnceInheritsExactlyTheReplicas` and `TestSuccessorInheritsExactlyTheReplicasInAnyCluster` fail without the fix,
the latter for 14 of 21 cluster shapes.

**Cost.** A new log node gets its first replica up to about 2 s later. One that is meant as growth waits while a node of its zone is down, at most for the replacement delay.

**Follow-up.** An independent test found a regression (`early_drain_dissolves_cell.py`). A node that was drained while it still counted as live
was no predecessor, and its successor was still in reserve. The cell dissolved, and 14 replicas moved instead of 6. A draining node is now a
predecessor too. `TestSuccessorInheritsTheReplicasOfADrainedNodeThatCountsAsLive` fails without this.

The same tester suspected a second case, which showed only in the planner's model. A first successor that had failed too kept the predecessor, so the second one counted as growth. A new node that is down
is now paired with no predecessor, and joins a cell only if that would otherwise lack a node. `TestSecondSuccessorInheritsTheReplicasIfTheFirstIsDown` fails without this.
