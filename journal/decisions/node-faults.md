# A node reports its own faults

## Problem

The planner inferred slow nodes from their delays, relative to any peer. It could not tell a fault from load. A plain data load on nine servers made it call seven slow,
and left one with 29 of 31 shards. Its 378 lines had four levels of load, hold-downs for nodes and cells, and rules to end each other's hold-downs. Three more mechanisms in
the Raft layer covered what it missed: a starvation detector, a detector of repeated quorum losses, and a rule against distant successors.
A node that could not reach the planner was never relieved ([B62](../bugs/b62-distant-leader-keeps-shard.md)).

## Design

Only the node knows its CPU time between two ticks and the bytes that it commits, so it can tell load from a fault. `leadership.Health` gives one verdict, and probes carry each node's delay to its peers.

| Question | Options | Choice |
|---|---|---|
| Absolute limits, or a comparison with peers? | Absolute limits would mark every node of a cluster across regions, or on slow disks | The comparison stays, but only for the delay that the node's load does not explain |
| Who moves the shards? | The node cannot know the receivers' capacity. The planner may be unreachable | The planner, within 85% of a receiver's CPU. The node itself from 500 ms, where any successor is better |
| Partial relief? | Quarters needed a trial period per step | None. A node is slow or healthy. Load returns at the pace of ordinary balancing, two shards per warm-up |
| When is a hold-down needed? | Always, as before; or only if the recovery coincided with the loss of load | The second. A fault that shows on an idle node also shows when it ends |

## What failed

| First attempt | Result | Change |
|---|---|---|
| The hold-down was waived if the node stayed above half of the margin for 4 s without load | The draining queue of a narrow link did that in about 1 of 5 runs, and the shards returned | 8 s above the whole margin, and not after a relapse |
| A severely slow leader chose the follower with the longest log | The planner chose the standby, so 3 of 5 runs had a second election | It follows the placement's order |
| A confirmation of 2 s that decayed at half speed | Disturbances of 1.5 s every 6 s added up | 2.5 s, with equal decay |
| Probes used the connection for large entries for 600 ms after the last one | A single large entry on a link of 50 kB/s left the delay low, which [B50](../bugs/b50-forced-handover.md) had left unexplained | They use it until that entry commits |

## Limits

The limit of 24 MiB/s assumes links of 1 Gbit/s or more. On slower ones, a node that saturates its link before its peers do still reports a fault.
During a rolling upgrade from `52382ff`, an upgraded planner does not relieve a node that still runs that release.
