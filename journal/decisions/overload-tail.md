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
| [Full size](../../docs/performance.md#separate-machines): 9 to 11 GB of views | 50 s | Not recorded | |

An assist scans at least 64 KiB, so thousands of connections finish a small heap's marking themselves, whatever the pacing. Pointer-free or off-heap views were therefore not built.

In traces, the slowest seconds had runs of 8 to 39 ms that ended at writes to new memory. The first touch of a page costs these virtual machines 2.8 s per GiB, and in its first 20 s a benchmark's
server touches 3 GiB of heap, WAL and cache. That this sets the capacity is inferred, and not shown by an experiment.

## The table of file descriptors

Linux doubles that table on demand, and in a process with threads each doubling waits for an RCU grace period. A loop of `dup` took 16 to 44 ms at each power of two from 256 to 8,192, in three runs.
A burst of connections thus stopped every `accept` and `open` several times. A node now grows the table when it starts.
