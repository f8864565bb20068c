# Cells and the placement map

## The problem

Shards and query owners were placed by independent hashes, so every node talked to every other, and a query took four round trips.
A prototype with static cells halved the bytes per request, but refused 2.7% of the full load on its three slowest machines.
Placement had to follow measured load and delay.

## One map

| Question | Options | Choice |
|---|---|---|
| Who moves a slow node's leaderships? | Raft by itself, as before, with the map following; or the planner | The planner. Raft sees one shard at a time, and would undo the planner's balancing. Raft keeps only its transfers at shutdown and for a full or stalled disk |
| Does ownership follow the preferred or the real leader? | The preferred one needs no report; the real one needs a Raft entry per election | The real one. After a crash nobody has planned anything |
| How does a node learn of a change? | In the next heartbeat's reply (up to 1 s); polling four times a second; a long poll | A long poll, answered with a delta. Members name their map by a checksum, because replicas that were upgraded at different times can disagree on hints under one version |
| Which standalone query node owns a range? | Whole shards with bounded loads; or rendezvous hashing of 8,192 ranges | Hashing. Bounded loads were even within one range, but a 13th node moved 1,102 of 4,098 ranges instead of 315, and a test of the disk cache found cold collections on nodes that had not changed |
| Do heartbeats go through the cell? | A relay per cell; or directly | Directly. A relay would be one more node whose stall hides others. See the cost below. Later replaced by [a tree](uplink-tree.md) |

## Background work

Socket writes per second of an idle server with two shards, in virtual time (`TestIdleTrafficStaysWithinTheCell`):

| Servers | Any server | The system shard's leader |
|---|---|---|
| 6 | 77 | 168 |
| 30 | 83 | 614 |

That leader is the one node whose work grows, by 19 writes per second and server: three heartbeats, five tenant refreshes, and the pings
of three waiting requests. Its CPU time, without sockets, on a busy machine (three runs each):

| | 18 servers | 1,000 servers |
|---|---|---|
| One plan (`BenchmarkPlanLayout`) | 0.45 to 0.54 ms | 6.6 to 7.2 ms |
| One second of heartbeats and plans, with one change (`BenchmarkSystemLeader`) | 2.9 to 3.2 ms | 33 to 41 ms |
| One change, on each member (`BenchmarkApplyElection`) | 0.12 to 0.15 ms | 1.3 to 1.4 ms |

## Finding slow nodes

The earlier signal was a median of single probes ([slow-leaders.md](slow-leaders.md)). A node that is stopped for 30 ms of every 60 delays
only half of them. A sample is now the largest lateness of the Raft loop's timer in 250 ms. With real processes such a node reported 68 ms,
and its peers 7 ms. With one of three log nodes stopped like that, separate roles, and 1,000 writes per second on an overloaded machine, write p99
from 10 s after the fault was 40.2, 39.9 and 38.9 ms at `49a45f1`, and 17.5, 20.9 and 12.9 ms in alternate runs afterwards. Those runs include all other changes since.

That was still a median over time. On 24 separate machines at the full rate, four nodes answered 3.8 to 12% of their queries after 50 ms,
against 0.1 to 1.4% on the others, while their delays at the end of the run were 7 to 11 ms. The share of late read barriers is therefore a second signal. It cannot
replace the first, because it needs 10 s or more, and a node without load has none.

Load first returned in two halves, and the second half saturated a weak machine again. It now returns in quarters. Even those returns, and
handovers between nodes that all answered promptly, showed in the p99. A busy cell that copes now keeps a node relieved for 16 minutes, and
balances healthy nodes only for four times the imbalance.

## Moving shards between cells

| Rule | Result on separate machines |
|---|---|
| None | Six machines. One cell had 55% of the requests and lost a slow node's share. Its other two nodes saturated, and p99 was 840 ms |
| Even out any imbalance of 20% that lasts 8 s, all at once | 24 machines. Three hold-downs from the loading phase started ten moves. Five went to one cell, which passed three shards on a minute later. Snapshots took 7 to 25 s each, and one generator's p99 per 5 s was 49 to 150 ms in the first minute, and 44 to 65 ms afterwards |
| Only from a congested cell, or for 60% over 3 minutes; two at a time | 24 machines at two thirds of the rate. 33 s after a machine was killed, two snapshots saturated its cell's only link: p99 356 ms, and refused writes |
| Only after 45 s of saturation; one at a time from a cell that lacks a node | Kept |

The wrong guess was that even load is worth a move. A move costs three snapshots and a cold disk cache, and gains nothing while the busier cell copes.

With six servers on one machine, 60 shards, 1,000 queries and 1,000 writes per second, and directories in memory, draining a cell took 27 s and
adding it again 50 s, without a failed request. Two runs on a disk that other processes shared had 55 and 6 writes refused with 429. In the
second, a probe outside the cluster saw syncs of up to 1.5 s at the same times.

## Other findings

- Ten shards per node instead of one cost no measurable CPU. Three servers at 2,000 queries and writes per second took 1.45 to 1.68 cores with
  3 shards, and 1.50 to 1.57 with 30, in three alternate runs of 15 s on a busy machine. The runs ended before the first flush.
- A standby answered queries as soon as its copy had begun to load. After a query node's failure beside a stalling object store, the new
  standbys made queries wait 2.0 to 3.1 s in 9 of 9 runs. Keeping standbys for longer, the first guess, changed nothing. Forwarding until the copy has
  passed a barrier gave 0.17 to 0.40 s in three runs.
- A forwarded call still waits up to 1 ms for others on a connection with eight calls in flight. A comparison without that timer was
  inconclusive, because the machine was overloaded.

## A saturated link

The old test of a narrow link ran on the Raft layer alone, with one entry per write. Through a whole log node, the old mechanism also failed
9 of 10 runs. A backlog is batched into entries of 256 KiB, which use the connection for large messages, and then the link collapsed. With a link of 3 MB/s
and a load of 4 MB/s in virtual time, each row adds to the previous ones:

| Change | Leadership moves after |
|---|---|
| None; or one entry in flight, which makes the entries grow without bound | Never |
| Probes use the large connection while most led shards do, and a slow leader pauses proposals until its successor has caught up | Never, but the node is found slow |
| Appends do not overtake those queued on the other connection | Never. Pings timed out behind the data, so connections were dropped and resent |
| The server sends pongs while bytes arrive | Never. No more resending, but 4 s of entries queued |
| Uncommitted bytes follow the commit rate | 6.4 to 7.7 s (6.7 to 9.5 s without the rule against overtaking). Later, 3 of 48 runs took over 10 s |
| Stale rejections and appends are dropped, and repeated probes back off | 5.5 to 8.8 s in 48 runs |

## Hold-downs that outlasted their cause

Runs on separate machines showed these faults. Each change has a test in virtual time; none was timed alone on machines.

| Observation | Change |
|---|---|
| Under a closed-loop import, two nodes of a cell ended each other's hold-down in turn | A node that was relieved recently ends no other's hold-down |
| The import's hold-downs of 4 minutes became 16 after 20 s of cold caches, a quarter of an hour later. Two healthy servers idled while their peers set the p99 | A relapse must follow within 3 minutes. A hold-down ends when the write rate has halved. The 16 minutes of a busy cell are withdrawn |
| During the import of the full data set, a node with a delay of 4.6 s led 27 of 30 shards beside an idle, relapsed one. Closed-loop clients send a slow node fewer requests, so it looks underused | A slow node gets no shard for balance, and a severely slow one shortens its peers' hold-downs |
| The leader of a bulk-loaded shard changed every 15 to 20 s, and each change aborted the snapshot for a lagging follower. Probably that snapshot retained the WAL until its leader handed over for disk usage | A healthy leader keeps a group while it sends a snapshot |
| A node with a full disk got its load back: no record waited, so it had no sync time | A full disk counts as 1 s of delay |

The early end first returned all four quarters within 2 s, which only the logs of a real cluster showed.

## Faults and moves on six machines

4 cores each, 5,000 steps/s, 45,000 collections, `2612a1c`, one run each. The figures are the worse of two generators.

| Event | Result |
|---|---|
| A kill, and 10 s later a server of the other cell stopped half of the time; 70 s | Slowest query 451 ms, none failed, p99 90 ms. The stalling server lost half of its shards after about 5 s, and the rest after 8 s |
| That server down, and one of its own cell stalling; 40 s | p99 270 ms, slowest query 651 ms, none failed. Not improved: every quorum needs the stalling server |
| A restart, a third cell, and the first 18 s of a drain that took 21 s; 270 s | No failed request, p99 67 ms, slowest 807 ms. An audit of 646,000 keys passed |

## A hot collection

"A hot collection can use several nodes" held only above 2,000 queries per second. Three servers of one core each, 64 clients at the owner, and a document filter
over 20,000 rows, in three alternate runs on a busy machine:

| Rule | Queries/s | Cores of the owner, and of each other server |
|---|---|---|
| By rate | 149, 148, 150 | 0.99, 0.04 |
| Also by share of a saturated owner's reads | 355, 383, 339 | 0.8 to 1.0 each |

Cheap queries gain little, because the owner still parses every request. On six machines, 6,000 per second on one growing collection had a p99 of 21 to 187 ms, until the load
moved to another server. That took p99 to 2.1 s for 10 s, and 0.2% got 429. The cause of that move was not found.
