# B27: a drain beside a destroyed node left shards with two voters

**Found by** the simulation, and repeated on real processes by an independent test of the log (`drain_beside_destroyed_node.py`).

**How it showed.** Of five log nodes one was destroyed, and two were drained before the replacement delay ended. Seven of eleven shards kept two running voters for good.

**Cause.** A drain counted every active node, also a silent one. The planner never gave a replica to a draining node.

**Fix.** `Admit` refuses to drain a running node if too few running ones would remain. That does not cover a node that fails during or after the drain,
so a running draining node now takes a dead node's replica when no active node can. It gives the replica up as soon as another node joins.
A draining node that is silent for the replacement delay counts as dead for this rule.

**Tests.** `TestDrainDoesNotCountANodeThatIsDown` and `TestDrainedNodeHoldsADeadNodesReplicasUntilAnotherJoins` fail without the fix.
The simulation no longer resumes drained nodes, which hid the bug. Seeds 1 to 400 pass without that step.

**Cost.** A drained node that still runs can become `draining` again, and `cluster remove` then refuses it.
