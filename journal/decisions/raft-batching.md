# CPU per proposal and per read

All numbers are from `BenchmarkAt10000PerSecond`: three nodes in one process, TLS on loopback, 16 groups, 6.4 KB per
proposal, CPU summed over the nodes. The 32-core machine was shared (load average 25 to 90), so CPU times are noisy and
p99 latencies (3 ms to 2.5 s) say more about the shared disk than about the code. Frames per operation is the steadier figure.

## Problem

The first version (4c47aef) took 334 µs per proposal, 172 µs per read and 407 µs for both: the whole budget of a
request, for the log alone. We expected the Raft library to dominate, at about 140 allocations per proposal. It did not:
`raft.Step` was 8% of the write profile and 4% of the read profile. Socket writes, socket reads, the scheduler's wakeups
and `fdatasync` were most of the rest. The cost follows the number of frames and syncs, not the number of entries.

## Options

One write and one read per operation, three alternating runs of each variant.

| Variant | CPU µs | Frames | Syncs | Write p50 ms |
|---|---|---|---|---|
| A. Every message that the library emits; one goroutine runs the loop | 382, 374, 466 | 4.2, 4.8, 5.6 | 0.53, 0.63, 0.87 | 1.5, 1.1, 0.8 |
| B. A, without the empty append after each commit, and with the loop run by the goroutine that has the input | 392, 268, 420 | 4.2, 3.8, 4.7 | 0.62, 0.54, 0.73 | 1.0, 1.4, 0.9 |
| C. B, with one batch in flight per node | 388, 266, 348 | 4.2, 3.4, 3.8 | 0.65, 0.58, 0.56 | 1.3, 1.5, 1.6 |
| D. B, with read rounds sent to a quorum only | 324, 366, 343 | 3.1, 3.8, 3.6 | 0.57, 0.73, 0.69 | 1.3, 0.8, 0.9 |
| **E. C and D** | 235, 313, 351 | 2.1, 2.9, 3.0 | 0.48, 0.71, 0.77 | 2.0, 1.2, 1.1 |
| F. E, with 2 ms between batches under concurrency | 212, 213, 233 | 0.8, 0.9, 0.8 | 0.28, 0.30, 0.28 | 2.7, 2.7, 2.8 |

The two changes of B were not measured separately, and the CPU gains of B, C and D alone are within the noise. With reads
only, C gained nothing (129 µs before, 138 after), because a loopback round trip is shorter than the gap between one
node's reads; D gave 117 µs and halved the median latency.

## Decision

E is the default: it waits only for work in flight, so an idle node adds no latency and a saturated one batches more.
F is the cheapest, and is available as `Config.PaceBatches`. It is off because it delays every concurrent request by a timer,
reads included, and has not been compared on a whole cluster at saturation, where E's batches grow by themselves.

A first completion opens the gate, not the last, and a 2 ms timeout backs it up: otherwise one group without a quorum
would stop all groups of the node. The timer is never moved while it runs, to avoid a thread wakeup per request.

Log nodes then switched to F, which gave the lower p99 on a whole cluster, and later to the pacer below.

## One pacer per node

A whole cluster at 6,000 steps/s still sent 1.3 Raft frames per step. F had four faults:

1. It did not pace reads. The log node held reads back behind the round in flight, so the gate never saw them wait.
2. A round was hedged to the second follower after 2 ms, which between machines is every round.
3. A leader synced its own entry at once, and the two entries that it follows separately.
4. When a gate opened, shards with a new request entered first and closed it again. A shard that was already blocked could miss several batches.
   We found this last, by counting frames in virtual time: 8% of the requests were slow for no reason. It needs two leaders on a node, so `up` never showed it.

Now one timer starts the entries and rounds of all shards (`pacer.go`). The interval is at most 4 ms, and at most 1.25 times as long as requests kept
arriving in the previous one, so clients that wait for their replies do not keep it long. A leader's own entry waits for the next sync that
another shard needs, because its two followers can commit it. The hedge waits for 2 ms plus two measured round trips.

`go test ./internal/lognode -run RaftFrames -v` gives each of 6 nodes the load of the full workload on 24: two shards with 1,000 writes and 1,000 reads per second each.
Time is virtual and a sync takes none. Latency is that of the client's call, whose floor is two round trips.

| Round trip | Version | Raft frames per step | Write p50, p99 ms | Read p50, p99 ms |
|---|---|---|---|---|
| 2 ms | F (`9765d57`) | 1.76 | 5.2, 11.3 | 5.3, 12.1 |
| | Pacer, with fault 4 | 0.70 | 6.1, 12.0 | 6.2, 13.3 |
| | **Pacer** | 0.69 | 5.9, 8.0 | 6.0, 8.0 |
| 5 ms | F | 1.58 | 12.6, 15.0 | 12.5, 15.0 |
| | Pacer, one entry in flight | 0.66 | 13.8, 17.9 | 12.0, 14.0 |
| | **Pacer, three entries in flight** | 0.69 | 11.9, 14.8 | 12.0, 14.0 |

A commit has no message of its own, and a read round asks one follower, in the frame of the append. The frames of one step between nodes that cannot batch are then:

| Frames | Before | Now |
|---|---|---|
| Gateway to leader and back | 2 | 2 |
| Gateway to owner and back | 2 | 2 |
| Owner to leader and back | 2 | 2 |
| Raft, measured above | 1.76 | 0.69 |
| Hint to the owner, estimated for 50 queries/s per pair of query nodes | up to 1 | up to 0.1: it waits 50 ms for another frame |

The six that remain are the design's. Several barriers in flight per view would save a busy collection half a barrier of latency, and were not built: each would carry the same
records again, and a second barrier without records helps only when no write commits between the two.

## One batch in flight

The pacer chose its interval from the arrival rate alone, which was wrong in both directions. On one machine with idle cores it
added 2 to 3 ms to requests whose commit takes about 1 ms, and halved the rate of closed loops. On separate machines, where packets are
expensive, a node at 2,300 steps/s still sent 1,450 frames and made 520 syncs per second. It was also five mechanisms: two gates,
the pacer, the deferred leader sync and the read hedge. The deferred sync made a commit wait for the slower follower.

Now the next batch starts when the previous one is complete, and a busy batch lasts at least four measured round trips, up to 8 ms
(`2d95f84`). It starts early if another node's entries need a sync anyway. Read rounds bypass the library, and ask every voter.

`-run RaftFrames`, now with one cell: 3 nodes, 30 shards, 8,400 steps/s, 2 ms round trips, 1 ms syncs, virtual time.

| | Frames per step | Syncs per step | Write p50, p99 ms | Read p50, p99 ms |
|---|---|---|---|---|
| Pacer, 4 ms | 0.47 | 0.27 | 7.3, 9.7 | 6.0, 8.0 |
| One batch in flight, 8 ms | 0.29 | 0.12 | 9.1, 13.0 | 8.0, 11.9 |

Most of that is the longer interval. Completion alone, without the four round trips, sent 1.51 frames per step in the earlier form of this test, against the pacer's 0.69.

`logvec bench --scale 0.002 --mean-size 10 --small-only --duration 9s`, with each cluster and its generator on 12 cores, alternating, all runs in order.
**The host was contended in five of the six runs**: the virtual CPUs waited 137, 209 and 78 s in the pacer's, and 256, 325 and 1 s in the others.
So the figures show what the new rule does on an idle machine (its third run), but they establish no ratio.

| Load | Version | Query p50 ms | Server cores | Frames/s | Collections created/s |
|---|---|---|---|---|---|
| 3 servers, 2,500 steps/s | Pacer | 6.1, 5.8, 2.5 | 3.40, 2.79, 2.86 | 4,752, 5,178, 7,854 | 3,606, 2,721, 3,071 |
| | One batch | 2.5, 9.1, 1.8 | 2.66, 2.51, 2.76 | 8,292, 2,318, 10,957 | 6,295, 3,170, 7,957 |
| 3 servers, 8,000 steps/s | Pacer | 5.1, 7.8, 5.1 | 4.55, 4.65, 4.02 | 4,724, 3,956, 4,742 | 4,914, 3,476, 5,160 |
| | One batch | 12.3, 10.7, 3.9 | 4.24, 4.45, 3.99 | 2,522, 2,681, 6,370 | 2,886, 3,106, 7,599 |
| Separate roles, 8,000 steps/s | Pacer | 819, 17.2, 7.8 | 6.46, 5.22, 5.43 | 2,416, 3,713, 4,515 | 2,783, 2,227, 2,610 |
| | One batch | 7.8, 17.2, 5.6 | 5.40, 5.21, 5.33 | 4,462, 2,478, 5,980 | 5,132, 2,719, 5,638 |

The costs, from three alternating runs of `BenchmarkAt10000PerSecond` on a shared machine: on loopback a write and a read take 236, 197 and 196 µs
instead of the pacer's 181, 166 and 164, because batches are shorter. Reads alone take 203, 143 and 166 µs instead of 156, 127 and 130 without the pacer,
because both followers answer. Their allocations fell from 43 to 14.

Three further changes were not kept:

| Change | Result |
|---|---|
| The Raft loop writes frames itself, without waking the connection's goroutine | 4.80, 4.27 and 4.39 cores, against 4.24, 4.45 and 3.99 |
| No 1 ms wait between the writes of a busy RPC connection, with separate roles | 5.58, 5.16 and 5.57 cores, against 5.40, 5.21 and 5.33 |
| Pooled request buffers for calls within a process | Not built. That copy is 1.1% of a server's profile, and a handler that kept the buffer would log wrong bytes |

## What remains

In E's profile: WAL write and sync 16%, scheduler 15%, sending 14%, receiving 12%, the Raft library about 10%, Pebble 3%.
The library's deep copy of each proposal is 1.5%, so we left it. Idle, a node with 64 groups took 3.0% of a core in one
run and 1.9% in another, with ordinary heartbeats that share frames, so we did not add quiescence.
