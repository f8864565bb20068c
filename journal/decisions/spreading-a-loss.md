# Spreading a lost or slow server's load

## Problem

At the full load on 27 servers of `e52e0a3e`, a kill itself cost a p99 of 129 ms for 5 s. What followed was worse (one run each):

- The replicas went to eight nodes of other cells, but the two survivors kept 15 leaderships each. When one became slow, the other got all 30, and 12,000 requests were refused.
- Two servers of one cell were slow together. The p99 was 2 to 10 s for 30 s, while the other cells used 30% of their CPU.
- Three servers that lost 2 to 2.6 cores to the hypervisor changed between slow and healthy 34 times in 10 minutes. Their stalls also showed without load, which waived the hold-down.
- One server had a delay of about 40 ms for 30 s, against the usual 6 ms, and never reported a fault. The samples do not show whether its peers' delays or its write rate hid it.

## Choice

Cells keep three nodes, because [nine](cell-size.md) cost 17% more CPU at all times. A cell with a dead node, or with two slow ones, borrows *substitutes* from other cells, and is wide only meanwhile.
That follows from the nodes' states, so it needs no stored field. The figures are from the planner's model, with an even share of 10 shards:

| Most leaderships on one node | Before | After |
|---|---|---|
| 27 nodes, one dead | 15 | At most 12 |
| Then a survivor is slow | 30 on the machines | At most 15 |
| 18 nodes, two slow in one cell | Every quorum waits for a slow node | At most 15, and none on those two, within 7 s |

A single slow node moves no replica, because its cell still has a fast quorum. The replacement delay stays at 15 s, which lets a crashed process restart without a copy.

Stalls now count from 10 ms instead of 20, and their confirmation shortens with the square of the excess. A fixed 1.25 s added no evidence: five high samples keep a median of nine high for that long anyway.
Stalls of half of the time are found after 1.7 s of virtual time. After a relapse, a node needs 16 s, 64 s and then 2 minutes without stalls.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A node's replicas counted relative to the fewest in its cell | That was the dead node's zero, so the survivors went from 15 leaderships to 7 | Only active nodes count |
| A substitute counted for the healthy majority as soon as it was planned | It could not lead yet, so the one healthy node got all 30 shards | It counts once it votes |
| A leader returned no leadership to a node that lagged in any of that leader's groups | It cannot see the lag in other leaders' groups, and 13 of 30 test runs failed | Dropped. After a pause of 5 s on a link of 100 Mbit/s, a node still leads too early, and is then slow for a minute |
