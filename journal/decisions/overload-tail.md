# The tail near and above capacity

## Problem

The p99 reached 50 ms at about 55% of the CPU, and beside a hot tenant 4 to 9% of the other requests were late. The [earlier analysis](background-controller.md#what-ends-c) blamed garbage collection.

## Garbage collection is not the cause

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

[Performance](../../docs/operations/performance.md#overload) has the comparison on an idle machine. There the start of an overload was as slow with 16 cores for HAProxy, so its CPU is not the whole cause.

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
