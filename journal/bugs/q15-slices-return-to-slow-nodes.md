# Q15: slices moved to pool nodes that were still slow

**Found by** a test of the planner's model. The other triggers of Q15 are open.

**Symptom.** Two slow nodes of 14 had lost their slices. When a third became slow, five slices moved back to the two.

**Cause.** With over a fifth of the nodes slow, the planner relieved none. The two then had the lowest usage.

**Fix.** If it cannot relieve all slow nodes, it continues to relieve those without slices, within the same two limits.

Forbidding every move to a slow node was rejected: in an overload all nodes are slow for 15 minutes, and a divided collection could then not spread.

**Test.** `TestSlicesDoNotMoveToANodeThatIsStillSlow` fails without the fix. It was not run on real processes.

**Cost and limits.** None was measured. A node whose relief has not yet started a move for each of its slices counts as an ordinary node again.
