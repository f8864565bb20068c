# F18: `cluster add` returned early, or never

**Found by** an independent test of the operator's procedures (`cluster_add_returns_early.py`, and a lead from planner simulations).

**How it showed.** The command returned with 2 of 15 replicas. With very few shards a node's share is zero, and it waited for its whole timeout.

**Cause.** It waited for one replica, and for every shard to equal its target. The planner moves two shards at a time, so that holds between its steps.

**Fix.** The status runs one plan without storing it, and reports `needs_moves`. The command waits until the node has a cell, no move is running
or due, and no node of the cell is down. A flag from the last real plan would be stale just after the node's first heartbeat.

**Test.** `TestNodeHasItsReplicasOnlyAfterTheLastMove` fails in both cases with the earlier condition.

**Cost.** One plan per status request. While an earlier release leads the system shard, the command can still return early.
