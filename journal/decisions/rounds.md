# Rounds: what a step pays per request and per Raft batch

## Problem

A step, a write of 4 records and a filtered top-10 query, cost 0.48 ms of CPU and 190 allocations at `52382ff`. The
[roofline](hot-path.md#roofline) is 0.185 ms. The targets were 55% of that CPU, 40 allocations and 27 KB of disk writes. A prototype with
one loop per server, and without Raft, timeouts, tenants, standbys or a disk cache, had taken 0.24 ms.

**All three targets are missed:** a step takes 88% of that CPU, 117 allocations and 40 KB.

## Method

`tools/peerbench/step_cost.py` at 10,000 steps/s, with three servers and the object store on 8 cores of an otherwise idle 32-vCPU AMD EPYC VM
with one disk. The versions alternate. Equal work differs by about 5%. † marks a run in which the virtual CPUs waited more than 10 s for their host.

## Result

4,000 collections, `--flush-age 10s --warmup-seconds 14`. PostgreSQL 18 with pgvector is unreplicated, and ran 5,000 filtered steps/s for 15 s. No run had a wrong answer.

| Version | CPU µs | Allocations | KB sent; written | Query p50; p99 ms | Write p99 ms | Creations/s, 64 clients |
|---|---|---|---|---|---|---|
| `52382ff` | 484, 497, 506 | 187, 188, 186 | 34 to 35; 48 to 54 | 7; 27, 17, 18 | 50, 19, 20 | 5,400 to 6,500 |
| **With these changes** | **431, 437, 449** | 117, 115, 117 | 33 to 34; 39 to 40 | 12 to 13; 33, 40, 31 | **169, 139, 78** | 4,000 to 4,400 |
| PostgreSQL | 1,141, 1,310, 1,189 | | | 1 to 2; 6, 9, 7 | 10, 16, 10 | |
| On another VM: `c3dac70`, before these changes | 537, 559†, 531 | 184, 182, 184 | 33 to 36; 46 to 56 | 8 to 9; 23, 32†, 29 | 29, 38†, 34 | 4,800 to 5,300 |
| There, with them, but without the wait for receipts (unsafe) | 480†, 436, 438 | 116, 117, 119 | 34 to 35; 40 to 41 | 11 to 14; 40†, 25, 33 | 43†, 24, 24 | 4,300 to 4,400 |

That is 2.7 times PostgreSQL's steps per CPU second. The highest passing rate was not measured.

The write p99 of the second row is not reproducible as a difference between the versions: it [follows the WAL's syncs](../measurements/write-tail-latency.md), and `52382ff` has such runs too.
The first guess, the wait for the receipts file, was wrong. Three runs of 18 s with the wait had 41†, 23 and 24 ms.

## Design

A round is the node's [Raft batch](raft-batching.md#one-batch-in-flight): one entry and one quorum round per shard, one frame per peer, and one sync.
Every request enters it through the same two handlers, `handlePropose` and `handleRead`.

| Request | How it enters |
|---|---|
| Local | The handler runs on the request's goroutine, which then waits on one pooled channel |
| Misrouted | A write goes to the leader's handler over RPC. A query goes to the owner, and is local there |
| Cold | Its barrier is an ordinary read. The load follows it |
| Large | Each chunk is an ordinary command. Only entries from 512 KiB start without waiting for a round |
| Retried | The same handler, which finds the request ID |

| Work | Once per | Why the promise holds |
|---|---|---|
| Hedge, stall and successor timers | Sweep of 25 ms | A timer that survives two sweeps becomes a runtime timer for its remaining delay, so it fires when it did before |
| Cancellation and disconnects | Slow call | `Err` is always exact. A local call selects on its context after 50 ms, or at once under an earlier deadline. A later return of a canceled call is safe: the leader checks the deadline when it builds the entry (I2) |
| Receipts | Round, in one `pwrite` | A write is still answered only after its receipt was written |
| Copy of a write | Pooled | The leader releases it only after it has applied the entry that it built from it. Mutation: `body_release_after_apply` |
| Copy of a barrier's records | Pooled | The view releases it after the fold, and an abandoned call keeps it. `TestConcurrentStepsOnAServerSeeOnlyTheirOwnRecords` fails after an earlier release |
| Entries, frames, syncs, wake-ups | Round | Its duration affects only latency. A read still joins only a round that starts after it (I9) |

Metrics and quotas remain per request: none of them reaches 0.2% of the profile. No message and no stored format changed.

This deletes five contexts and four timers per step, the encoding and decoding of a local query, and the rule that a busy batch lasts four round trips.

## The duration of a round

Four round trips are under 3 ms on one machine, so a step paid for half a Raft entry. A round now lasts 2 ms per 1,000 requests per second, up to 8 ms.

The rate counts only the requests that arrive between the start of a batch and its first reply. Clients that wait for their replies then keep the rounds short.
On virtual time, 32 such readers with a round trip of 0.5 ms complete one read per 1.5 ms each, and one per 4.0 ms, the test's limit, if all arrivals count.

That does not protect a sequence of commands on several nodes. In the first version, 64 clients created 3,400 to 3,800 collections per second instead of
4,500 to 6,200. So commands of the catalog and of the system shard do not count, which recovers a part of that.

## Each change by itself

Each row adds to the one above. 2,000 collections, `--flush-age 5s`, 10 s counted.

| Version | CPU µs | Allocations | KB allocated | KB written | Entries | Query p50; p99 ms |
|---|---|---|---|---|---|---|
| `6416a19` | 478, 495, 582 | 183 to 198 | 108 to 113 | 72 to 74 | 0.46 to 0.55 | 6 to 7; 14, 16, 48 |
| Lazy contexts and timers | 513, 473, 499 | 153 to 160 | 108 to 112 | 64 to 66 | 0.47 to 0.50 | 6 to 7; 17, 15, 15 |
| Reused buffers | 504, 505, 482† | 151 to 158 | 89 to 90 | 65 to 67 | 0.47 to 0.51 | 6 to 8; 16, 19, 15 |
| One write of receipts; fewer escapes | 512, 486, 468† | 147 to 151 | 90 to 94 | 65 to 73 | 0.48 to 0.52 | 6 to 7; 18, 14, 14 |
| **Rounds follow the arrival rate** | **391**, timed out, 493† | 114 to 115 | 87 to 95 | 44 to 48 | 0.29 to 0.31 | 11 to 14; 23, 53† |

The timeout was that of the measurement, for three trials together. The three changes per request remove 40 allocations and 20 KB, but **their CPU gain is
within the noise**. The guess had been 10%, from their share of a profile. The gain comes from longer rounds, and costs 5 ms of median latency under load.

## Profile beside the roofline

One run with all changes, 403 µs. Its interval includes the flush of the initial load.

| µs per step | Roofline | Prototype | Now |
|---|---|---|---|
| Client sockets, HTTP, JSON, query routing | 59 | 81 | 105 |
| Raft and apply 33, RPC and TLS 30, barrier reads and views 21, log client and admission 21 | 25 | 20 | 105 |
| WAL and checkpoints | 27 | 28 | 32 |
| Fold, standbys included; search | 12; 16 | 63 | 28; 36 |
| Flush, object store, disk cache | 46, with a merge | 12 | 33 |
| Scheduler; garbage collection; other | 0 | 30; 8 | 46; 12; 6 |

Earlier profiles overstated the fold, at 13% instead of 8%: `areas.py` matched `engine/table` in the type arguments of the hedging functions.

The Raft library allocates about 140 objects per entry, which is over 40 per step. So the allocation target needs fewer shards per leader, or another implementation of
steady-state replication.

## Not built, or not kept

| Option | Reason |
|---|---|
| Search before the quorum round | Without any quorum round, `52382ff` took 521 and 533 µs against 496 to 574. The search takes 0.04 ms of a round of 8 ms, so overlapping them gains no latency either |
| Fold at commit, from the entry's bytes | The read that it saves, without the barrier, is 0.5% of a profile. A view must see the log's fingerprint to detect a rollback, and a write's reply has none |
| Two processors per server instead of five | 432†, 369 and 373 µs, against 476†, 433 and 403 under `perf`. The query p99 was 173†, 66 and 51 ms against 39†, 25 and 26 |
| No copy of a flush in the disk cache (6.6 KB) | Not measured. Its merge would then fetch each segment from the object store |
| A standby that folds on its first query | Not measured. It saves up to 3%, and moves that work to the moment of a failover |
| A third replica without vectors | Not tried |
