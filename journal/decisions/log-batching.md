# Batching proposals and read barriers

## Problem

The budget for one query and one write is about 0.4 ms of CPU over all roles. The first working log node
spent that on the write alone, and 0.3 ms more on the query's barrier.

All figures come from `BenchmarkRequests` in `internal/lognode`: one client and three nodes in one process,
three shards, loopback TCP with mutual TLS, real fsync, 10,000 requests/s in an open loop, 8 KiB per
proposal, an empty state machine. CPU is the sum of client and nodes. The machine (AMD EPYC, 32 cores) was
shared, with a load average of 13 to 48, so compare only figures from the same table.

A profile of proposals and reads together, with GOMAXPROCS=4, showed 43% in system calls (socket writes 18%,
socket reads 9%, fdatasync 9%, WAL writes 6%), 11% in the Go scheduler, 7% in `memmove` and 4% in AES.
`Client.Propose` was 2.4%, and the `context.WithTimeout` of a request without a deadline 1.8%. The cost is per message, not per
command, and "batch whatever queued" makes batches of about one while the nodes have spare CPU.

## One entry in flight per shard: kept

The leader builds the next entry only when the previous one is applied, or when 256 KiB are queued.
Three alternating runs, GOMAXPROCS=4:

| | CPU per proposal, us | Allocations | p50, ms | p99, ms |
|---|---|---|---|---|
| An entry per loop iteration | 400, 374, 298 | 95, 97, 71 | 3.1, 2.7, 5.2 | 32, 23, 71 |
| One entry in flight | 361, 337, 246 | 46, 46, 27 | 3.3, 3.5, 12.6 | 69, 19, 58 |

It gains 10 to 17%. The p99 is noise from the shared disk. It also leaves commands in the queue, where a
leader without a quorum can still reject them, instead of in the log, where their outcome is unknown.

## One barrier in flight per shard: no gain by itself

The guess was that the same rule would help reads. It did not: a round takes 0.2 ms on loopback, and a
shard receives a read every 0.3 ms. The rule stays because the next option needs it.

## A minimum interval between barriers: a switch, off by default

Three alternating runs, CPU per read in us:

| | GOMAXPROCS=1 | GOMAXPROCS=4 | p50, ms | Allocations |
|---|---|---|---|---|
| A round per loop iteration | 95, 99, 98 | 193, 224, 254 | 0.3 to 0.5 | 66 to 73 |
| One round in flight | 99, 97, 97 | 227, 219, 218 | 0.3 to 0.6 | 70 to 72 |
| Rounds at least 1 ms apart | 52, 53, 47 | 98, 117, 126 | 2.1 to 2.7 | 25 |

The committed form waits only after a round that several reads shared, so a sequential client never waits.
It measured 50 and 46 us, and 122 and 106 us. This is `Config.BarrierInterval`. It is off because it has not
been measured end to end, where saturated nodes batch more by themselves.

Four processors cost twice the CPU of one for the same work, so GOMAXPROCS deserves the same attention.

Both rules have since been replaced by [one pacer per node](raft-batching.md#one-pacer-per-node) (`c489ae9`), which removed `BarrierInterval`. A busy shard now has up to three entries in flight.
