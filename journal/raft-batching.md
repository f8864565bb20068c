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

Log nodes have since switched to F: on a whole cluster it gave the lower p99 ([hot-path.md](hot-path.md)).

## What remains

In E's profile: WAL write and sync 16%, scheduler 15%, sending 14%, receiving 12%, the Raft library about 10%, Pebble 3%.
The library's deep copy of each proposal is 1.5%, so we left it. Idle, a node with 64 groups took 3.0% of a core in one
run and 1.9% in another, with ordinary heartbeats that share frames, so we did not add quiescence.
