# The hot path: one write and one query

## Problem

The target is three times the rate of unreplicated PostgreSQL with pgvector on the same 8 cores, at a query p99 of 50 ms,
for two minutes. A step is a write of 4 records (7 KB) and a top-10 query. At 9,500 steps/s the
[baseline](../measurements/baseline.md) fell behind within 20 s.

Two machines appear below, both 32-vCPU AMD EPYC VMs with one virtual disk. The **quiet** one ran nothing else, but its host had
other tenants. The **shared** one had a load average of 60 to 140 on its other 16 cores, and took up to twice the CPU for the
same work: one configuration gave 11,104 and 8,798 steps/s a minute apart. Its figures only guided the next attempt.

## Roofline

Estimates for batches of 20 and warm caches, from the floors of `peerbench floor-*` (20 µs per HTTP request), AES-GCM at
4 GB/s, and the scan and parser benchmarks.

| Part | CPU µs | System calls | Bytes between nodes | Payload copies | Syncs | Round trips |
|---|---|---|---|---|---|---|
| Write: HTTP and parsing | 25 | 2 | | 3 | | 1 |
| Gateway to leader, leader to 2 followers | 26 | 0.6 | 21 KB | 9 | | 2 |
| WAL on 3 nodes | 27 | 0.3 | | 6 | 0.15 | |
| Log to owner, and the fold | 16 | | 7 KB | 4 | | |
| Flush, one merge, disk cache | 46 | 0.1 | 42 KB | 12 | 0.002 | |
| Query: HTTP, parsing, rendering | 34 | 2 | | 2 | | 1 |
| Call to the owner (half), barrier | 10 | 0.5 | 3 KB | | | 2.5 |
| Scan of 640 rows | 16 | | | | | |
| **Step** | **200** | 5.5 | 73 KB | | 0.15 | 6.5 |

The measured profile, in percent of the busy time of all roles (`perf record -e cpu-clock -g`, shared machine, saturated,
3,000 collections, before the last three rows of the changes below):

| Query nodes | 55 | Log nodes | 32 | Others | 13 |
|---|---|---|---|---|---|
| Socket calls, with the receiver's wake-up | 10.0 | Socket calls | 6.2 | Compactors | 6.3 |
| HTTP, routing, contexts, RPC bookkeeping | 12.9 | WAL write and sync | 6.3 | Object store | 5.1 |
| First touch of heap pages | 8.0 | Raft | 4.9 | Kernel threads | 1.0 |
| Disk cache fill | 6.2 | TLS | 4.5 | | |
| Search and result rows | 5.8 | Scheduler | 3.7 | | |
| Fold | 3.7 | Admission, apply, reads | 3.7 | | |
| Scheduler | 3.4 | | | | |
| Parsing | 2.4 | | | | |
| TLS | 1.8 | | | | |

The step takes 0.64 ms on the quiet machine: 3.2 times this roofline, so the goal of 2 times is **missed**. No function of
ours has more than 2%. Cheap functions such as `mallocgc` and `chansend` rank high, which suggests cache misses after
each switch between 8 processes; the VM has no hardware counters to confirm it. Batches are 10 to 15 writes, not 20, and
a loopback send costs about 20 µs.

## Changes

| Change | Why | Measured by itself |
|---|---|---|
| Huge pages for the heap | 18 page faults per step | Faults of a log node fell from 10,000 to 170 per second. CPU: within the noise |
| `up` divides the cores (`--processors`) | 8 processes each woke 8 threads | Context switches of a query node: 11,300 to 3,400 per second |
| Raw socket calls | A send over 20 µs moved the processor to another thread | The same: 4,800 to 2,900. CPU 1.00 to 0.99 ms |
| The RPC writer yields first | A woken goroutine runs next, so each frame had its own send | The same: 2,900 to 2,400. CPU unchanged |
| WAL files zeroed in 64 KiB writes | ext4 visits every block of a large folio | Two kernel functions fell from 1.3 to 1.2% of the cores: no clear gain |
| Those five together, quiet | | Saturated: 6,949, 9,504, 9,819 steps/s before; 8,941, 9,755, 10,648 after |
| Timer slack of 500 µs, quiet | The runtime polls with sleeps of 3 to 20 µs | 8,941, 9,755, 10,648 before; **9,954, 11,484, 12,506** after. CPU -9, -15, -14% |
| Paced log reads of compactors, 1 MiB pages, pooled replies | See the tail, below | Query p99 at 4,500/s: **513 to 54 ms** (shared, one run each) |
| Rows allocated together; heap doubles within the cache budget; a standby answers its own queries; reused handler goroutines | Collections, and half of the hops | Not measured singly |
| The three rows above together, quiet, 10,000/s offered | | Completed 6,425, 8,698, 7,584 before; 10,027, 8,075, 9,984 after. CPU 1.04, 0.74, 0.80 to 0.62, 0.71, 0.61 ms |
| Raft batches 2 ms apart under concurrency, quiet | Fewer syncs and frames | p99 25, 734, 88 ms before; 19, 269, 64 after. No CPU gain. The switch did almost nothing, see the next row |
| Pacing that works with one led shard (`203d575`, after `fe1077a`) | A shard held its commands back, so the gate never saw them wait | Shared, 4,500/s, twice: syncs per node 2,850 to 1,360 per second, CPU 0.83 to 0.72 ms, write p50 1.2 to 2.6 ms |
| No fill for steadily queried collections; immediate writeback | Merges replace those segments unread | Not measured singly |

The first five rows are single runs on the shared machine. All together, on the quiet machine, alternating, with
`tools/peerbench/compare.sh logvec -- -load-workers 64 -fixed-rate -start-rate 9500 -confirm-duration 50s`:

| | Completed per second | Query p99 ms | Write p99 ms | CPU ms per step | Memory GiB |
|---|---|---|---|---|---|
| `baseline` (each run stopped early) | 8,211; 8,602; 8,556 | 769; 1,037; 1,175 | 7,466; 4,343; 4,227 | 0.83; 0.80; 0.81 | 9 |
| `fe1077a` | 9,482; 9,497; 9,492 | 387; 30; 21 | 566; 32; 23 | 0.68; 0.64; 0.65 | 15 |

The failing run was the first to touch that much of the VM's memory. The memory is the price of fewer collections, and of a
run with three times the steps.

## What did not work

| Attempt | Result |
|---|---|
| Writes of a busy connection 500 µs apart (`4e92529`, removed) | 10% less CPU in one shared run. Quiet: 0.70, 0.73, 0.60 ms with it, and 0.62, 0.71, 0.61 without |
| One processor per log node | Less CPU per step (0.62, 0.59, 0.57 against 0.68, 0.62, 0.58 ms), but 1 to 10% less throughput: a sync stops the node |
| Reusing the buffer of a Raft entry | Not kept: about 0.3%, and correct only while the library copies each proposal |
| `O_DIRECT` for the WAL | Not built: compactors read each payload 20 s later, which would become a random disk read |

A wrong guess: the baseline's 1.75 ms suggested that wake-ups were everything. At saturation the baseline batches by
itself and takes 0.8 ms. Most of the gain in the confirmed rate came from the tail.

## The tail

The guess was the disk. Sampling every thread's state each 4 ms found no wait for it above 25 ms. Slow requests
lined up with two things in `gctrace` instead:

1. **Flush waves.** A busy collection is written again right after its flush, so all of them become due together. Log nodes then read
   20 s of writes at full speed, allocating 250 MB every 0.7 s, while compactors and the object store took the remaining
   cores. A log node with over 1,000 requests/s now serves those reads at twice its write rate plus 16 MiB/s, until
   70% of its WAL budget is used. A compactor reads one pack per shard at a time, so that jobs do not all finish together.
2. **Collections on query nodes**: 40 to 250 ms of marking every 6 s per node, with a p99 of 80 to 120 ms in that second. A
   heap of 1.1 GB had 250,000 objects, half of them 6 KB vector chunks. They are now allocated in larger blocks.

3. **Merge waves.** After 160 s the busy collections reach 8 segments together, and the p99 rose from 10 to 30-80 ms. `up` now limits pack
   merges to 8 MiB/s per compactor processor (`--merge-rate`). Its effect is **not measured**, and it can leave more segments per collection.

p99.9 was not examined: peerbench does not report it. Lowering the compactors' OS priority was rejected: on a saturated machine they would lose their leases.

## First side-by-side attempt: missed

`CLIENT_CORES=8-23 tools/peerbench/compare.sh SYSTEM`, one run each, consecutively on the quiet machine, at `68ff6a6`, with its memory
touched once beforehand. Every `totals` line that was obtained shows no wrong answer, and recall was 1.

| System | Steps per second | Query p99 ms | CPU ms per step |
|---|---|---|---|
| PostgreSQL 18.6 with pgvector, unreplicated | 3,437 confirmed for 120 s; 4,043 failed | 30 | 1.99 |
| logvec at three times that, 10,310 | **Failed** after about 45 s, with 9,880 completed | 574 | 0.62 |
| logvec, search | No result: stopped by our 460 s timeout, so at least two confirmations failed or ran long; the output was lost in a pipe | | |
| Chroma 1.5.9, 100 collections, 15 s | 14 confirmed | 47 | 40.7 |

logvec uses 3.2 times less CPU per step than PostgreSQL, but fills only about 6.5 of the 8 cores before its latency rises, where
PostgreSQL fills 7.6. The best passing evidence is 9,500/s for 50 s in two of three runs (2.8 times, from a separate measurement), and 4,500/s
for 170 s on the shared machine. No rate above that was confirmed for 120 s with 64 connections. With 256 per endpoint, on `4da41f7`, 9,000, 10,000 and 11,000 then passed and 12,000 failed
([figures](../../docs/operations/performance.md#one-machine)); the machine differed too, so the connections' own effect is not isolated. PostgreSQL with a quorum was not measured.
At 50 steps/s the median query takes 2.1 ms and the median write 3.1 ms; PostgreSQL takes 1.4 and 2.1.

## Fewer messages

A new profile at 6,000 steps/s (shared machine) gave the log nodes 39%, most of it per frame and per sync. [One pacer per node](raft-batching.md#one-pacer-per-node)
addresses that. Quiet machine, alternating, `-collections 4000 -connections 256 -fixed-rate -start-rate 12000 -confirm-duration 32s`. Counts are one log node's, load included.

| Version | CPU ms per step | Query p50 ms | Query p99 ms | Read rounds, frames, syncs (thousands) |
|---|---|---|---|---|
| `9765d57` | 0.559; 0.555; 0.557 | 7.8; 5.5; 5.5 | 57; 33; 26 | 25, 87, 24 |
| `ccba9c1`: the pacer, one write per millisecond on a connection with 8 calls in flight, shared deadline timers | 0.532 (while profiled); 0.496; 0.495 | 10.4; 8.4; 8.3 | 45; 31; 33 | 7.6, 37, 14 |
| The same with `--batch-interval 8ms`, once | 0.479 | 12.6 | 41 | 4.3, 22, 8 |

The three changes were not timed singly. The deadline timers had 2% of the profile. Doubling the interval again gains only 3%, so what remains is paid per request and per byte.

Smaller changes were compared on the shared machine, with both versions running at once on 3 cores each at about 3,000 steps/s, four times with the cores swapped.
That cancels most of the noise: equal work differs by about 2%.

| Change | Before; after | Kept |
|---|---|---|
| `SCHED_BATCH` for the nodes of `up` | CPU 0.776; 0.759 ms. p99 122, 221, 274; 25, 158, 101 ms, and one pair stalled together. Quiet, once: p99 45; 28 ms | Yes |
| A connection's only call and reply are written by their own goroutines (500 steps/s, alternating) | Context switches of query nodes per step 10.0, 9.9, 10.5; 7.8, 8.5, 8.6. CPU within the noise | Yes, for clusters whose pairs cannot batch |
| Key columns for segments without postings | The scan that they replace had 6.6% of a query node on separate machines. Not timed afterwards; peerbench has no filter | Yes |
| Profile-guided optimization | CPU 0.760; 0.762 ms. Quiet, once: 0.532; 0.522. It adds 3 to 4 CPU minutes to a clean build | No |
| Pinning the query nodes to 4 cores each; or to 3, with the log nodes mostly on the rest (quiet, once each) | 0.496; 0.485 and 0.495; 0.481 ms, p99 unchanged | No: under 3%, and a fixed split suits only one mix of reads and writes |
| Reusing the receive buffers of proposals and replies (an unsafe ring, to find the upper bound) | 0.738; 0.729 ms | No: 1% does not pay for tracking their ownership |
| Pooled HTTP connection buffers (`ReduceMemoryUsage`) | 0.728; 0.731 ms | No |
| Rewriting a memtable at 100% dead rows instead of 50% | 0.720; 0.716 ms | No: the scan loses what the copy gains |
| `TCP_QUICKACK` off on streams of Raft frames | 5,500; 5,600 pure acknowledgments per second | No: the kernel already acknowledged every second frame |

Against `baseline` in the same way, at 3,000 steps/s: CPU 0.830, 0.827, 0.829, 0.825 ms; 0.741, 0.748, 0.760, 0.741 now. One run of the current version fell behind, and the shared machine set both tails.

## Side by side, in one run

[The figures](../../docs/operations/performance.md#one-machine) are from `9c3ed93`. The confirmations in order:

| System | Rate: query p99 ms, CPU ms per step |
|---|---|
| logvec | 16,000: 410, 0.47. 13,600: 268, 0.53. **11,560: 30, 0.55** |
| PostgreSQL | 5,657: 774, 1.43. 4,808: 733, 1.64. 4,087: 319, 1.83. 3,474: 130, 2.10. Then our timeout of 560 s |
| PostgreSQL, 256 connections | 4,362: 604, 1.79. 3,708: 848, 2.36. 3,152: 1,057, 3.04. Then our timeout of 330 s |
| PostgreSQL with a quorum | 4,000: 638, 1.81. 3,400: 866, 2.25. 2,890: 935, 2.98. 2,456: 1,020, 3.92. 2,088: 891, 3.97. **1,775: 14, 2.79** |

The search is equal for all, but PostgreSQL's cost grows with each failed trial, probably from dead rows, so fresh data would give it a higher rate: an earlier run nearly passed 4,132, which is a ratio of 2.8.
logvec was not confirmed on fresh data at this commit.

A step takes 0.42 ms at 16,000/s before flushes and merges reach their steady state, and 0.53 to 0.55 ms in it: 2.1 and 2.7 times the roofline. The goal of 2 times is still **missed**. No remaining attempt above gained 3%.
The largest parts are the payload's five or six transfers through TLS and loopback TCP, the HTTP sockets, and the fold and scan, which miss the CPU caches.

Of the 1.39 million queries of the passing trial, about 1,100 took more than 50 ms, and 625 of those ended in three seconds between the 53rd and the 57th. So a few stalls set p99.9, not the steady load.
They do not repeat with the flush age of 20 s, so flush times were not jittered. We did not match them to a collection or a merge.

## Overload

`logvec bench --scale 0.001 --small-only --rate R` against `up` on 4 cores of the shared machine, one run each. The figures are
successful reads and writes per second.

| Admission | 10,000 offered | 15,000 | 20,000 | 32,000 |
|---|---|---|---|---|
| Reads only, after parsing | 5,500, of which 460 reads | | 9,600, of which 290 reads | |
| At the gateway too, limit of at least 64 | 9,600 | 14,800 | 11,500 | 3,500 |
| **The same, limit of at least 768** | 8,200 | 10,300 | 12,200 | 10,900 |

With the low floor the limit collapsed, because under overload a request's latency consists of the node's refusals, which a lower
limit does not shorten. The last row keeps 89% of its own peak at 2.6 times that peak, but only 74% of the best figure of the row
above, which ran at a quieter time. A refusal costs about a quarter of a served request; its latency was not measured. Afterwards
5,000 requests/s had no failure, at a p99 of 150 ms. A log node stayed under 650 MiB. A query node grew to 6.2 GiB with the inserted
data, within its budget of 16 GiB.

On the quiet machine the cluster kept 66% before requests could [wait](tenant-scheduling.md#waiting-instead-of-refusing). A refusal takes about 50 µs there, nearly all in the socket calls and the HTTP parser, and a served request 200 µs.
At twice the capacity, x + (2 - x) / 4 = 1 leaves x = 0.67 whatever the admission rule; 80% needs a refusal of 33 µs. Delaying refusals would slow clients that wait for a connection, but those are not quick refusals.
The limit's floor is now 192 per processor instead of 768, and it falls from a minimum latency of 25 ms instead of 50. On the shared machine the second change moved the median of answered queries from 124 and 181 ms to 68 and 84,
and did not raise throughput. The cores stay saturated, so a refusal still waits about 70 ms for one.

With one tenant offered 10,000 requests/s against a quota of 1,000 (8 cores), the other tenants' query p99 was 14, 9 and 9 ms, against
6, 7 and 10 ms without it.

## Cells on one machine

With `--servers 3` and routing, a profile at 3,000 steps/s on a busy machine is flat: system calls 19%, copies 8% with no caller above 1.2%,
allocation 8%, the search 9% and the fold 8%. Sampling the heap profile every 8 MiB instead of 512 KiB removes most of another 0.9%.

Trials of 9 s on a new machine were a bad guide to the rate: 13,000 and 9,192 steps/s failed, so the three alternating confirmations ran at
7,100, on 4 of 8 cores. On a machine whose memory had been touched once, 13,500 passed for 120 s. The cause of the difference was not isolated.
At 15,000 with a WAL of 2 GiB, latency rose after 82 s while the servers used 6.2 cores on average. That limit was not found.

## The connection loop and batched polls

`tools/peerbench/step_cost.py --perf` divides a cell's CPU by task. The floors are the rows of the roofline above, without the hops that cells removed.
Both profiles are single runs on quiet machines, near saturation and with flushes.

| µs per step | Floor | `27a8e3e`, 14,000/s | `53ecf43`, 16,400/s |
|---|---|---|---|
| Client sockets, HTTP, JSON, query service | 59 | 134 | 120 |
| Raft, TLS, calls within the process, barriers | 25 | 118 | 117 |
| WAL and checkpoints | 27 | 42 | 37 |
| Fold | 12 | 30 | 31 |
| Search | 16 | 56 | 47 |
| Flush, object store, disk cache | 46, with a merge | 25 | 32 |
| Collector, scheduler, other | 0 | 44 | 43 |
| **Step** | **185** | **451** | **427** |

Samples sit on the first access to an object. fasthttp's server keeps dozens per connection, and with hundreds of connections each is cold.
At low rates, a thread wake-up per arriving request comes on top.

| Change | Quiet, 18,000/s for 10 s: CPU ms | One cell on separate machines, 4,120/s: cores | Query p50 there, ms |
|---|---|---|---|
| Before | 0.372, 0.368, 0.364 | 4.62, 4.61, 4.56 | 11.6, 12.6, 10.8 |
| Our loop around fasthttp's header parser, with lent buffers and no read that must fail | 0.343, 0.347, 0.338, with the decimal kernel | 4.40, 4.42, 4.51 | 11.8, 12.4, 11.9 |
| A busy node polls its sockets up to 2 ms apart | 0.332, 0.342, 0.318 | 4.32, 4.21, 4.39 | 14.5, 13.9, 13.3 |

The runs alternated. The guess for the polls was 10%; they gave 3%, for 2 ms.

| Attempt | Result | Kept |
|---|---|---|
| AVX2 for decimal vectors | 5.6 to 6.4 µs before, 2.4 to 3.3 after | Yes |
| Five processors per server on 8 cores instead of three | Of 19,000/s offered, 18,064 to 18,950 completed instead of 15,589 to 18,773. Not alternated, and the ranges overlap | Yes |
| `--processors` 6, 3 and 2 on separate machines | 3.86, 4.01, 3.47; 3.70, 3.52, 3.41; 3.36, 3.07, 3.15 cores. Query p99 57, 38, 19; 63, 26, 22; 60, 36, 39 ms | No: the default must use the machine at its peak |
| Profile-guided optimization, in the same series | 3.72, 3.86, 3.65 cores | No |
| Six shards instead of 30 (shared machine, once) | 0.531 to 0.523 ms | No |
| Fewer collections in the generator, which made 12 per second | Not timed singly | Yes |

Without routing, one cell on separate machines at 2,990 steps/s for 15 s had a query p50 and p99 of 18 and 46, 26 and 79, and 25 and 70 ms.
`49a45f1`, alternately, had 24 and 69, 32 and 119, and 36 and 137.

## Delays on a machine with idle cores

Three delays had added up: the polls, the wait between the writes of a busy RPC connection, and the minimum duration of a Raft batch. Separate roles on
32 quiet cores, 7,900 steps/s, one run each:

| Switched off | Query p50 ms | Cores | Creations per second |
|---|---|---|---|
| Nothing | 6.8 | 5.3 | 4,750 |
| Polls | 5.9 | 5.4 | 5,334 |
| Polls and RPC | 4.4 | 5.6 | 6,748 |
| **Polls and Raft** | 2.8 | 6.9 | 7,932 |
| All | 2.4 | 6.9 | 8,815 |

A node's own utilization cannot choose: it is about 22% both here and on separate machines, where the CPU matters. So `up` sets `--batch-interval` to 1 ms
from 16 cores on, and only a server with a log delays its polls. The RPC wait stays, because it saves 4% without routing.

## Stalls in the confirmation runs

CPU per step fell, but the rate that passed for 120 s fell too, from 13,500 to 10,700. Short runs with fewer collections had hidden that.
Three more runs at 15,200 (`3c9e826`) all became late in the 14th to 16th second, when the loaded collections are due for their first flush.
A few seconds later the planner moved one or two leaderships, and the runs fell behind by the 22nd second. The disk then wrote 300 to 430 MB/s at 8 to 21 ms per request.

The guess was the planner. One run each, at 15,200 for 32 s, points to the disk instead:

| Variant | Query p99 ms | Disk from the 16th second |
|---|---|---|
| Unchanged | 1,601; cores fell from 5.2 to 2.7 | 310 to 460 MB/s at 3 to 23 ms |
| Data on tmpfs | 31, with 6.5 cores during the flushes | |
| No node counts as slow | 121, mostly in the last two seconds | 460 to 680 MB/s at under 1 ms, until those |
| The same, and flushes paced at 1.2 times the write rate (contended host) | 1,763 | 320 MB/s at 4 to 7 ms |

Waiting writes held up to 253 of a server's 256 connections, so queries waited in the generator. With 2,048 connections, 12,200 passed, and
13,600 failed in the seconds after the disk became slow. The commit that once passed 13,500 was not run beside these, so a regression is not excluded.
Five times PostgreSQL would take a step of about 0.3 ms, and a disk that sustains about 800 MB/s.
