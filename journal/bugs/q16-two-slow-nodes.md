# Q16: a cell with two slow nodes kept its shards

**Found by** [a run at full load](../decisions/spreading-a-loss.md). The other triggers of Q16 are open.

**Symptom.** Every quorum of the cell had a slow node, for as long as the fault lasted, although the other cells were healthy.

**Cause.** Only a saturation moved a shard to another cell.

**Fix.** A shard whose majority is slow uses the same move. Each limit answers a failure of [the reverted attempt](../decisions/spreading-a-loss.md#two-of-these-were-reverted), which caused 486 snapshots in 200 s:

| Then | Now |
|---|---|
| Moves began within 7 s | The cell must have had a slow majority for 2 minutes, which exceeds the first hold-down |
| Several cells moved at once | Nothing moves if a second cell has a slow majority. No move starts while two shards of the cluster are moving |
| The copies made further servers slow | The receiver has no slow or congested node, and must stay below 85% of its CPU |
| Each recovery returned the replicas | An emptied cell is refilled after 30 minutes without a slow node |

**Tests.** `TestShardsLeaveACellWithTwoSlowNodesForTheResidencePeriod` fails without the fix. `TestShardsStayWhileTwoCellsHaveSlowMajorities` and `TestShardsWithASlowMajorityStayIfNoCellHasTheCPU` cover the limits.

On real processes, six log nodes had 12 shards, and two of one cell were stopped for 150 ms of every 250 ms. The p99 of writes was about 150 ms until 135 s, and 6 to 23 ms from then on.
None of 21,122 writes failed, and the counts matched. That is one run, at about 100 writes per second, before the refill was added.
A second run had six servers, and a build with periods of 10 and 20 s. The slow cell had the system shard, and a receiver was killed and restarted at 18 s. All 12 shards left and returned, and none of 20,270 writes failed. The full load was not run.

**Cost.** Three snapshots per shard and cold caches, in each direction. The other cells carry the load meanwhile.

## What remains

Requests are slow for the first 2 minutes and during the moves, and the system shard stays in its cell. If the fault ends before the cell is empty, only a saturation or a change of the cells returns its shards.
A change of the cells also returns shards to a cell that is still slow, where those that have just moved stay for up to 30 minutes.

**A missed case,** found by an independent test of this fix, by a model. While no other cell could receive a shard, the plan dropped the start of the 2 minutes. So a stall of 3 s per minute in the only other cell prevented every move
(`TestBriefDelayInTheOtherCellDoesNotRestartTheSlowMajorityPeriod`). The period still starts again if a stalled node is not marked as slow for a few seconds: the first moves came after 154 to 245 s.
