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

## Two of these were reverted

[At full size](../measurements/full-load-after-the-redesign.md#second-run), the narrower margin (`c703cca`) made 6 to 11 of 27 servers slow at once. Several cells then had two, so their shards took substitutes (`3c24ee2`),
and returned them at each recovery. In 200 s with one kill that gave 486 snapshots, of which the kill needed 30. The copies and cold views made further servers slow. The query p99 was 346 ms, against 118 ms at `e52e0a3` on other machines of the same kind.

The wrong guess was that slow servers are rare and independent, as they are in the model and on one machine. Both commits were reverted together, so their shares are not separated. Substitutes for a dead node and the longer hold-down stay.
[The next attempt](../bugs/q16-two-slow-nodes.md) has a cluster-wide budget for such moves, and no return before the copy has paid for itself.

## The survivors' link

The guess was that barriers wait behind entries and snapshots. `tools/hosts/run_faults.sh` with six servers, 3,000 steps/s and links of 12.5 MB/s showed the delay before any snapshot began.
By the counters of each TCP connection, replication took 5 MB/s of the remaining link, and replies to the other survivor up to 7 MB/s more. Standbys and hedges read the first page of each view, of up to 1 MiB,
from the leader, although their own machine has a replica. The query cache of 600 MiB evicted many views, which exaggerates this.

The leader now only confirms the head and the manifest's version. The page comes from the local replica, unless that is behind. Those replies fell to almost zero.

| Query p99 in ms, one figure per alternating run | Before | After |
|---|---|---|
| That setup, 14 s from a kill; only the local page and the shorter timeout below, on a busy machine. The last run hit a time limit | 383; 88; 332 | 61; 38 |
| [Nine servers at the full rate](../../docs/operations/performance.md#cell-size-and-faults), worst 5 s after a kill; `e52e0a3e` against all changes since | 930; 88; 48 | 35; 29; 34 |
| The same, the 5 s in which stalls began | 57; 65; 50 | 48; 137; 42 |

The run with 930 ms was slow before its kill too, and its machine lacked CPU. Stalls now show for 2 s instead of 3, but one handover took the p99 of a second to 414 ms. Its cause was not found.

## A paused leader

A follower now gives up after 300 ms on a peer that has sent four frames in each of the last 20 ticks. A saturated or stalling node leaves gaps, and an idle one sends too few, so both keep the 600 ms.
The cost is an election for a single pause of 300 to 600 ms. In virtual time the successor leads within 400 ms.

Through HAProxy, on three servers of a busy machine at 3,000 steps/s, the slowest read took 1,049, 1,155 and 795 ms before, and 827, 713 and 963 ms after. These ranges overlap.
A read that has reached the paused server still waits up to 600 ms for HAProxy's check, and then for its view. That check stays, because an overloaded server takes up to 300 ms to answer it.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A node's replicas counted relative to the fewest in its cell | That was the dead node's zero, so the survivors went from 15 leaderships to 7 | Only active nodes count |
| A substitute counted for the healthy majority as soon as it was planned | It could not lead yet, so the one healthy node got all 30 shards | It counts once it votes |
| A leader returned no leadership to a node that lagged in any of that leader's groups | It cannot see the lag in other leaders' groups, and 13 of 30 test runs failed | Dropped. After a pause of 5 s on a link of 100 Mbit/s, a node still leads too early, and is then slow for a minute |
