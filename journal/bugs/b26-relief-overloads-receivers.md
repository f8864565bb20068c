# B26: relieving slow nodes overloaded the others

**Found by** runs at full size, and by an independent stress test (`regrouped_cell_has_two_relieved_nodes.py`).

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| A cell of three had two relieved nodes | The majority rule was checked only when a backoff rose | Every plan checks it, and returns the load at once | `TestRegroupedCellKeepsAMajorityFullyLoaded` |
| A node stayed relieved after a peer died | The same. Balancing also paused for a minute after a failure | Balancing continues while load returns | `TestRelievedNodeGetsItsLoadBackWhenAPeerFails` |
| A lost server's zone peer led 32 shards instead of 10, in the planner's model | It is the only other replica for both survivors, and a cell of five may relieve two nodes | A node keeps half of its load if losing all would force 1.5 even shares on one node | `TestSurvivorsOfADissolvedCellDoNotOverloadOneNode` |
| One survivor led all 30 shards of its cell | A starved leader handed over everything, without the planner | It does so only if the other healthy replicas are a majority | `TestStarvedLeaderKeepsItsGroupsWhileAPeerIsDown` |

**Cost.** A slow or starved node keeps leaderships while a peer is down. Every quorum then includes it anyway.

## The overload after a lost server

Nine servers and `logvec bench --small-only --scale 0.0003 --rate 0.04` ran on eight cores, which other work also used. That is 2,000 queries and 2,000 writes
per second, for 70 s. One server was killed after 20 s, with a replacement delay of 15 s. Runs with and without the change alternated.

| Change | Failed requests of 277,000, per run | Without it |
|---|---|---|
| First attempt: the second survivor sheds no load at all | 324; 3,213; 275 | 0; 93; 0 |
| Final: it sheds half | 0; 0 | 0; 0 |

The first attempt was worse: that survivor stayed the busiest node. An earlier run of it, before the rule for starved leaders, failed 17,000 requests and showed the fourth cause.

These runs do not show that the final change prevents the overload. They are few, the available CPU varied, and the busiest server still led 16 and 25 shards at times,
against 17 and 27. The zone peer still holds 57 replicas against about 30, because a shard's replicas stay in distinct zones of one cell. A successor avoids that.

## Follow-up

An independent test of the fix suggested a regression. In a cell of four, a node that was still slow lost its relief
when its zone peer failed, although they share no shard. On real processes it became eligible for leaderships, but received none. The check counted only a majority of the cell. A failure now ends the relief only if a shard of the
relieved node lacks a majority of fully loaded replicas. `TestSlowNodeStaysRelievedWhenANodeWithoutACommonShardFails` fails without this.
The cost is that two of the four nodes lead all shards. A node that becomes slow only after the failure is still not relieved until the failed one is replaced.

## Spreading the survivors, which was not kept

Both survivors of a dissolved cell join one other cell, so its only node in the lost zone replicates the shards of five nodes. A prototype gave each survivor another cell.
In the planner's model, with three zones and ten shards per node:

| Nodes before the loss | Most replicas on one node | With the prototype | Replica moves | With the prototype |
|---|---|---|---|---|
| 9 | 57 | 46 | 42 to 43 | 74 to 76 |
| 12 | 56 | 45 | 44 to 45 | 78 to 80 |
| 18 | 54 | 43 | 50 to 51 | 84 to 86 |

It sends about 70% more snapshots while the cluster lacks a node, and fails the limit of 60 moves in `TestCellThatLosesANodeMergesWithFewMoves`. No such layout meets that limit: each of the
dissolved cell's 30 shards needs two moves, and with even leaderships at least two need a third. Giving the cell of five fewer shards costs three moves per shard, and unbalances the leaderships.

While a shard's replicas stay in distinct zones, the two remaining nodes of a zone hold half of all shards each, so 46 is the minimum for nine nodes. With six, the zone peer must hold every shard.
The planner already gives that node fewer leaderships under load (`chargeExcessReplicas`).

## Merging with a second cell

**Symptom.** In `lost_server_overloads_zone_peer.py`, one of eight remaining servers held 12 replicas, against an even share of 7.1.

**Cause.** The planner always formed as many cells as it could. The argument above assumed that too.

**Fix.** A regrouped cell that would force more than 1.5 even shares on a node merges with another cell, and no cell is split into such a one. In the resulting cell of eight,
both survivors keep their replicas, and two zone peers divide the lost ones. Two further changes were needed:

- A new cell takes the nodes that share the most shards with it. Without that, the return of the lost node cost up to 146 moves.
- `canShedAllLoad` also counts the shards that a receiver leads already. Without that, two slow survivors left 24 leaderships on one node, and `TestSurvivorsOfADissolvedCellDoNotOverloadOneNode` failed.

In the same model, for two choices of the lost node:

| Nodes before the loss | Even shares on the fullest node | With the fix | Moves | With the fix | Moves after its return | With the fix |
|---|---|---|---|---|---|---|
| 9 | 1.67 | 1.35 | 42 to 43 | 30 to 31 | 44 | 32 to 48 |
| 12 | 1.70 | 1.36 | 44 to 45 | 36 to 37 | 44 to 46 | 42 to 56 |
| 18 | 1.69 | 1.35 to 1.38 | 50 to 51 | 46 to 47 | 50 to 52 | 51 to 65 |

**Test.** `TestLostNodeLeavesNoZonePeerWithMoreThanOneAndAHalfShares` fails without the fix.

**Cost.** The merged cell's nodes have more peers. A second loss in another zone splits that cell, with 52 to 94 moves instead of 38 to 44.
During a rolling upgrade, a system shard leader of an earlier release splits it into five and three again.

**Limits.** No layout with distinct zones helps if the zone itself is too small: four, two and three nodes need 1.5 shares, and keep cells with 1.69.
Founding and new nodes still form cells of five, because founders of all releases must compute the same layout.
