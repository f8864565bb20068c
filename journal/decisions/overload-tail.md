# The tail near and above capacity

## Problem

The p99 reached 50 ms at about 55% of the CPU, and beside a hot tenant 4 to 9% of the other requests were late. The [earlier analysis](background-controller.md#what-ends-c) blamed garbage collection.

## Garbage collection alone is not the cause

Each row is one run of three servers with 2 cores and 4,800 MiB each, on an idle 32-vCPU AMD EPYC, with the first version of the changes below. Cells have the p99 of answered requests in ms, and the late or refused share.

| Requests per second | 19,100 | 23,200 | 27,200 |
|---|---|---|---|
| Default: 18 collections per server | 80; 4% | 62; 7% | 97; 14% |
| `GOGC=off`: 3 collections | 59; 3% | 137; 8% | 138; 14% |
| `GOMAXPROCS=3` | 93; 3% | 53; 1% | 236; 16% |

A third processor also lowered the goodput at 58,000 requests/s from 18,900 to 16,000.

| Heap | Interval | Marking | Assists |
|---|---|---|---|
| Those servers: 1 GB, 2,000 views | 1 to 3 s | 70 to 130 ms of CPU time | Half of it |
| One server on 4 cores: 120,000 collections, 31,000 views, 2 million objects, 2.3 GB, 4,000 steps/s | 12 to 14 s | 240 to 310 ms; p99 per 5 s at most 27 ms | 2 to 3% of it |
| [Full size](../../docs/operations/performance.md#separate-machines): 9 to 11 GB of views | 50 s | Not recorded | |

An assist scans at least 64 KiB, so thousands of connections finish a small heap's marking themselves, whatever the pacing. Pointer-free or off-heap views were therefore not built.

In traces, the slowest seconds had runs of 8 to 39 ms that ended at writes to new memory. The first touch of a page costs these virtual machines 2.8 s per GiB, and in its first 20 s a benchmark's
server touches 3 GiB of heap, WAL and cache. That this sets the capacity is inferred, and not shown by an experiment.

## The table of file descriptors

Linux doubles that table on demand, and in a process with threads each doubling waits for an RCU grace period. A loop of `dup` took 16 to 44 ms at each power of two from 256 to 8,192, in three runs.
A burst of connections thus stopped every `accept` and `open` several times. A node now grows the table when it starts.
It did not measurably help `tools/isolation`. On a busy machine, `lookups` and `burst` each ranged from about 30 to over 70 ms, with or without it. The late requests of `burst` are mostly in its first 1.5 s.

## The gate

| Finding | Change | Evidence, one run each unless stated |
|---|---|---|
| Waiting requests held 380 of 1,540 MiB of a server's heap in pooled buffers | They return the buffers while they wait | Not timed by itself |
| The limit on a hot tenant began after 1 s, and lapsed whenever the others had no request in progress. After each long cycle the standing queue refused them too | The limit starts within 0.2 s, and falls while others wait. They are refused only after 300 ms | Others' goodput 90% to 98%; their refusals 296 to 1 per second |
| The first version applied that limit to any queue of 50 ms. It then sustained the queue of the largest ordinary tenant, and refused 356 requests/s at 59% of the CPU | It applies only to 1.25 times the node's admissions | `TestBurstOfALargeTenantBelowCapacityDrains` |
| A full-size server that took over 14 shards refused 2,800 requests/s with 3.5 of 8 cores in use. Its barriers took 100 ms, so it exceeded the target of requests in progress, and probably admitted a sixth | That rule is off while most processors are idle | Only a test in virtual time |
| The first second of an overload uses up HAProxy's connections | HAProxy sets a queue timeout | Below |

One server of 2 cores ran behind HAProxy on 4 cores of a busy machine. Each cell has three runs, alternating with `e52e0a3`. Goodput is in requests/s.

| Load | Figure | `e52e0a3` | `5e8c195` |
|---|---|---|---|
| 3,700 requests/s beside a hot tenant with 21,000, first 3 s | Others' goodput | 770; 204; 435 | 676; 2,135; 2,200 |
| The next 4 s | | 2,180; 2,348; 1,068 | 3,538; 3,519; 3,654 |
| | Their p99, ms | 303; 246; 493 | 61; 110; 83 |
| 25,000 requests/s of all tenants, first 3 s | Goodput | 655; 102; 466 | 122; 781; 647 |
| The next 6 s | | 9,308; 6,268; 6,640 | 4,360; 9,621; 7,419 |
| | p99, ms | 109; 229; 248 | 214; 121; 250 |

So the start of an even overload did not improve. In a further run HAProxy itself was saturated for those seconds, while it opened 5,000 connections. A second overload, with most of them
still open, had a goodput of 4,650 in its first 3 s.

## Not kept

| Option | Result |
|---|---|
| 8 KiB of padding in an idle connection's frame, so that no collection shrinks its stack | Copying stacks took 1.0% and 2.2% of the CPU, against 1.8% under another load. No gain shown |
| Half of the processors for a tenant's [large scans](../bugs/e22-cpu-outside-tenant-share.md) | Not built: one collection of 20 million rows needs more |

## Result

In three alternating runs on an idle machine, at 50,000 requests/s, `8a42ef5` and `5e8c195` both had a goodput of 20,500 to 23,600 and a p99 of 97 to 116 ms after the first 3 s. Beside a hot tenant, the others' goodput rose from 96 to 98% to 99%.
The start of an overload was as slow with 16 cores for HAProxy, so its CPU is not the whole cause.

The comparison of [the background controller](background-controller.md) had 1,800 MiB per server, and a C of 10,600 requests/s:

| Load | Figure | `d32bbc6` | `7d88629` |
|---|---|---|---|
| 1.5C | p99 of answered requests, ms | 766; 37; 67 | 26; 65; 48 |
| 1.8C | | 360; 69; 70 | 28; 52; 38 |
| | Share of the CPU, % | 77; 63; 59 | 50; 59; 54 |
| 2.1C | p99 of answered requests, ms | 520; 69; 70 | 46; 96; 97 |
| 3C | Requests/s answered within 50 ms | 18,300; 17,400; 24,000 | 22,100; 22,000; 22,800 |
| | p99 of answered requests, ms | 408; 475; 397 | 631; 668; 317 |
| 0.6C, and 3C on one tenant | Other tenants' requests within 50 ms, % | 53; 87; 49 | 93; 91; 96 |
| | p99 of their answered ones, ms | 1,278; 106; 1,712 | 114; 111; 80 |

## Behind HAProxy

| Finding | Change | Its gain alone |
|---|---|---|
| A waiter that reached its queue timeout left the queue, so the monitor saw a short or draining queue. That has the order of arrival, in which each admitted request has waited almost its whole timeout | The monitor counts such waiters, if they waited 50 ms. A shorter timeout would let one client start refusals on a healthy node | In virtual time, at 2.4 times the capacity, the share of admissions that waited over 25 ms fell from 100% to under 1%. With timeouts only above 2,000 requests in progress, it fell from 38% |
| 8,000 clients, both ends of 1,700 repeatable reads and about 7,000 connections to nodes exceed 90% of HAProxy's file descriptors. It then closed idle connections, and opened others | Pool ratios of 95% and 97% | Not timed alone. The count of connections below is attributed to it |

| Both changes, alternating runs | Before | After |
|---|---|---|
| One server of 1 core, 19,300 requests/s, from the third second: connections opened per second | 800 to 10,100 | Under 130 |
| There, failures per second other than refusals | 5,400; 5,500; 0 | 0; 0; 0 |
| There, p99 of answered requests, ms | 2,376; 1,778; 1,335 | 741; 545; 590 |
| Three servers of 2 cores, 54,000 requests/s, seconds 3 to 13: goodput | 2,600; 0 | 15,600; 8,200 |
| There, p99, ms | 557; 860 | 135; 483 |

A third pair on three servers had no goodput in either version, with 5 to 7 cores withheld by the hypervisor. The two others were worse before the change than an earlier run at 49,000 requests/s, which had 14,900 with 16 cores for HAProxy instead of 9.

**What remains is the cost of a refusal.** The single server answered only 400 requests/s in both versions, because 19,000 refusals took its core: 27% in the write of the response, 14% in the gate and 7% in parsing the header.
With 45 µs per refusal and 180 µs per answer, six cores at 60,000 requests/s can answer at most 24,000, before any flush burst. If C used 75% of the CPU, a goodput of C at 3C would need refusals
at a sixth of an answer. The load balancer would have to refuse by tenant, from the nodes' recent refusals. That was not built.

| Not kept | Result, one run each |
|---|---|
| An abstract Unix socket for the second pass of a read; HTTP/2 on it | 1.7 to 2.0 cores of HAProxy, and 1.9 to 2.4, against 1.8 to 2.2. No gain shown |
| Queue timeouts from 1,000 requests in progress, and 600 repeatable reads | Goodput 12,700 against 9,800 and 11,500, which is within the noise. It would refuse smaller bursts |
| A standing queue after less than 1 s | Not built. The generator's 8,000 connections are in use after 0.3 s, when an overload still looks like the bursts that must not be refused |

The direct runs' errors other than refusals are probably all the generator's limit of 20,000 requests in flight, as were those of a run through HAProxy. Accepting connections took 2% of an overloaded server's CPU, and sampled accept queues held at most 621 of 4,096.

## The tail at 60 to 70% of the CPU

At 24,000 requests/s on three servers of 2 cores, a second's p99 was either about 25 ms or 56 to 420 ms. Traces show two causes.

1. **Flushes.** A WAL of 1 GiB is half full after about 6 s, and all shards' flushes then become urgent, without a rate limit. They took up to half of a server's CPU for a second, much of it in copies, probably to new memory. In four runs at
   22,000 requests/s, those seconds had a p99 of 260 to 910 ms. Urgent flushes were left alone, because pacing them risks a full WAL. With 8 GiB and a flush age of 5 s, the p99 at 24,000 was 54 and 151 ms, against 71 and 537.
2. **Garbage collection**, every 2.7 s at 240 MB/s of allocation, saturates both processors for about 100 ms. The first experiment above does not exclude it: `GOGC=off` touches new memory all the time, and a repetition fell behind for 6 s.

Starting each collection up to 192 MiB before the heap goal did not help. Assists still took 14 to 79 ms in most collections, against 13 to 52, and the p99 was 598 and 248 ms against 582 and 274. Less allocation per request is the remaining option.
