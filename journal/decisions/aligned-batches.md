# Aligning the batches of a cell

## Problem

With 24 to 36 servers, each sees only 1,400 to 2,000 steps/s, so a batch of 4 ms holds about six writes. A server then sent
1,600 Raft frames and made 640 syncs per second. It synced its own entries and those of two peers separately, and answered read rounds in frames of their own.

Per batch of 4 ms, the floor without added waiting is one sync and four frames: 250 and 1,000 per second. The profile of one cell at 5,000 steps/s, in percent of the servers' CPU:

| Request handlers | Scheduler and its monitor | Receiving frames, with Raft and apply | WAL | Sending frames | Raft's own goroutine | Zeroing WAL files |
|---|---|---|---|---|---|---|
| 35 | 20 | 11 | 10 | 4 | 3 | 3 |

## Design

Busy nodes number their batches with a common epoch (`alignment.go`). A node that hears of a new epoch starts its batch at once, and delays its sync until the
other nodes of the previous epoch have sent theirs, for half a batch at most. Answers to read rounds leave with the acknowledgements.
The earlier rule started a batch early when a sync was due, but only once the previous batch was complete, which between machines it often is not.

`go test ./internal/log/lognode -run RaftFrames -v`, in virtual time, with one cell, 8 ms batches and 2 ms round trips:

| | Frames per step | Syncs per step | Write p50; p99 ms | Read p50; p99 ms |
|---|---|---|---|---|
| Before | 0.29 | 0.12 | 9.1; 13.0 | 8.0; 11.9 |
| Aligned | 0.20 | 0.05 | 9.0; 13.0 | 9.0; 13.0 |

## On separate machines

Three servers of 6 cores, `logvec bench agents --route --scale 0.001 --small-only --rate 0.1 --warmup 14s --duration 15s`, each run on a fresh cluster.
These are five alternating pairs on two sets of virtual machines, whose traffic passes a user-space tunnel. The last three compare `7644bdf` with `18bc0cc`.

| | Cores | Query p50 ms | Query p99 ms | Packets/s, thousands |
|---|---|---|---|---|
| Before | 4.79; 4.41; 4.50; 4.61; 4.65 | 9.6; 10.4; 9.3; 12.4; 11.6 | 24; 28; 22; 91; 33 | 21.4 to 22.3 |
| Aligned | 4.67; 4.27; 4.30; 4.48; 4.71 | 10.4; 10.5; 10.8; 14.1; 13.0 | 23; 25; 27; 44; 34 | 19.5 to 20.7 |

That is **2% less CPU and 8% fewer packets, for 1.1 ms more at the median**, and no consistent change of the p99. We expected 10% at no cost.
Round trips varied by more than half a batch, so a server still made about 470 syncs per second. The probes' delay rose too, probably because all three nodes now send at once.
It stays, narrowly, because the targets are throughput per core and the p99.

On one machine at 14,000 steps/s, the WAL had 9.7% of the profile in a run before, and 9.0 and 6.7% in two runs with this and [growing files](wal-and-recovery.md#direct-io-and-zeroing).
That host was contended, so no gain is established there.

## Single commands

A shard with one entry in flight waited for two commands, and for three with two in flight. Where a commit takes longer than a batch, that delayed writes and saved no frame.
A node with aligned batches now proposes every command. In virtual time, at 4,200 steps/s and 5 ms round trips, write p99 fell from 18.8 to 15.3 ms.

## What did not pay

Unless stated, these ran on the same kind of cell. A value per run is given, and the comparison is in parentheses.

| Attempt | Cores | Query p99 ms | Decision |
|---|---|---|---|
| Batches of 8 ms | 4.32; 4.08 (4.67; 4.27) | 35; 34 (23; 25) | 6% of the CPU costs a fifth of the latency budget |
| The same, with frames written by the Raft loop and delayed TCP acknowledgements | 4.20 (4.08) | 36 (34) | No gain |
| The same, with 6 shards instead of 30 | 4.29 (4.08) | 36 (34) | No gain. So one read round per pair of nodes was not built: rounds already share frames |
| The same, with 2 processors instead of 6 | 3.64 (4.08) | 56 (34) | The scheduler's share is real, but the p99 misses its target |
| Acknowledgements wait for the next batch's frame; 5,500 steps/s | 4.20; 4.66 (4.13; 5.11) | 54; 45 (32; 200) | Inconclusive: the hosts were disturbed. In virtual time, a third fewer frames for 2.5 ms more at p99 |
| CUBIC instead of BBR between nodes; 5,500 steps/s | 4.06; 4.64 (the same) | 133; 44 | Inconclusive |
| No 1 ms wait between the writes of a busy connection; 4,000 steps/s without routing | 4.45; 4.40; 4.40 (4.20; 4.27; 4.28) | 40; 47; 81 (38; 26; 58) | The timer saves 4%, and stays |

## What remains

Raft, RPC, the WAL and the proposing client take 27 to 29% of a saturated server, and took 26% in one run with batches of 10 ms. It is paid per request and per byte.
We did not build recycled frame buffers or a flat deduplication table: each has about 1% of the profile.

On loopback the log still costs more than `49a45f1`'s paced mode, because its batches are half as long. `BenchmarkAt10000PerSecond`, alternating on a shared machine:
205, 199 and 202 µs per write and read at a median of 2.3 ms, against 149, 144 and 136 µs at 4.1 ms.
