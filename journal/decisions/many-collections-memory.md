# Three million collections on a log node

## Problem

The shard and the catalog had been measured apart, by heap size. The first run through the API (3 million collections, all of
`logvec up` on one 8-core virtual machine) created 10,900 per second and then loaded 19,700 records per second. A log node was resident
with 3,500 MiB, above 1 KiB per collection, and 40% of its profile was garbage collection. Size was the smaller problem: 12 million
objects cost a cache miss each in every cycle, so the CPU of a busy node grew with its idle collections.

## Options

| Option | Result |
|---|---|
| Collect less often | Not built: memory was already over its target. |
| Keep idle collections only in Pebble | Not built. A first write would read the disk inside the Raft loop. |
| Hide the existing pointers in unscanned memory | Not built: it needs `unsafe`, and a second set of references to keep their targets alive. |
| Handles into slabs | Chosen. Manifests and catalog entries are bytes in 64 KiB chunks, and a collection names its database by index. |

The same data directory, opened by the commits before and after the change, mean of three forced cycles:

| | CPU per cycle | Heap objects | Live heap | Start of the cluster |
|---|---|---|---|---|
| Pointers | 3,890 ms | 10.4 million | 1,680 MB | 20 s |
| Slabs | 570 ms | 1.4 million | 1,400 MB | 17 s |

What remains is per tenant and shard. A lookup by name now searches the tree by offset, because a probe has no handle: 5 µs among a million.
A killed node was ready after 12 s before the change and 16 s after it, and an emptied one after 13 and 23 s. Those were single runs on different data
directories, and they contradict the table, so the effect on loading is unknown.

## Pebble

Compactions took 22% of the first profile: with random keys each one rewrites the level below, and a checkpoint under WAL pressure comes
twice a second. Level 0 now collects 48 sublevels instead of 4. That gain was not timed alone, and it is doubtful during a creation burst, where one later
profile still had 34%. The second full run had both changes and other commits: 14,400 creations and 30,100 records per second, and a peak of 2,950 MiB.

## Time per flush

`BenchmarkScheduling` was 1.7 times slower at 3 million collections than at 30,000. It makes the same calls at every size. Each of the five commands
and reads of a flush looks its collections up by ID, and at 3 million the active ones also spread over 100 times as many tenants and old packs, so the
likely cause is cache and TLB misses; hardware counters did not confirm it. With packs of 2,048 one machine gave 2.4 times, and with 1,024 another gave 1.5.
In the running cluster these functions were at most 60 ms of a 20 s profile at any size, so carrying slots in tasks was not built.

A profile later attributed two thirds of the difference to `findVisible`: the map, the chunk's nil check, the state and its database are a chain of misses.
Microseconds per flush, three alternating runs, beside other benchmarks:

| Code | Runtime | 30,000 | 3 million |
|---|---|---|---|
| Unchanged | Go's defaults | 18.3, 15.4, 12.6 | 25.0, 23.9, 25.5 |
| Unchanged | A log node's, with huge pages | 13.0, 10.2, 13.1 | 21.5, 21.2, 21.2 |
| A job's collections preloaded in groups of 64, so that the misses overlap | Go's defaults | 16.6, 14.5, 13.8 | 28.8, 29.6, 27.5 |
| The same | A log node's | 11.8, 12.7, 11.8 | 22.3, 19.5, 20.3 |

The preload (4f0d5df) gained nothing, and dc959b9 removed it. The nil check and the read of the database are gone too, without a measurable gain. Evicting the CPU cache between
the steps, as a minute of traffic does, gave ratios of 1.3 and 1.7 in two runs. Keeping active collections in a compact table of their own was not tried.

A commit of 2,048 collections held the shard for 5 to 13 ms, and one of 1,024 for 4 to 6 ms on a slower machine.

## Idle CPU

Log nodes idled at 5.1% to 6.5% of a core, most of it wakeups and system calls. Compactors now poll a shard without tails once a second
instead of four times. On another machine that gave 3.2% to 4.6%, and the compactors fell from 1.8% to 0.5%.

With 10 shards per node, an idle server switched context 700 times per second. Later changes, on a shared machine:

| Change | Before; after |
|---|---|
| The polls of all shards wake at the same multiple of their interval | An empty server, side by side, once: 4.0%; 3.4% |
| A log node that runs alone polls its shards without a connection to itself | Between garbage collections, at 3 million, in separate runs: 4.6% to 6.3%; 3.3% to 4.5% |
| Tenants, databases and their names are allocated in blocks | The runtime's collection every two minutes, in the same two runs: about 1.3; 0.85 CPU seconds |

A server with 3 million collections still takes 6.0% to 6.7%. Half of an empty server's time is the scheduler, mostly for heartbeats and latency probes, which set the time of a failover.
Turning off the periodic collection was not built: the first collection of the next burst would then start too late.

An idle node's resident memory can grow by 1.5 MB/s without any allocation. That is the default rate of `khugepaged`, which probably refills the released parts of huge pages.

## An index of the active collections

The benchmark was itself unequal. At 3 million collections it wrote to 25 times as many tenants, each with a checkpoint record, and at 30,000 it visited memory in order.
A difference of two profiles then put most of the remaining gap in the map by ID and the table of chunks. Collections with a tail, a history or a task now have their own map.
These are the ratios of the time at 3 million to that at 30,000, on a quiet machine, with another benchmark on other cores:

| Code | Ratios |
|---|---|
| The earlier benchmark | 1.66, 1.29, 1.59 |
| Equal tenants and a random order | 1.42, 1.43, 1.44; on another machine 1.33, 1.03, 1.24 |
| **With the index**, alternating with the last three | 1.07, 1.55, 1.10 |

The median time at 3 million fell from 11.9 to 8.8 µs, but the ranges overlap.

## Indexes without keys

Four Go maps held a second copy of each key: collections by ID in the shard and in the catalog, and the shard's tenants and databases. `slab.Index` stores 32 bits of the hash,
and reads the key from the record. A chunk of 256 collections also wasted half a page; 512 fill 13 pages. `BenchmarkIdleCollections` at 500,000, for the shard without the catalog:

| Collections per tenant and shard | Bytes per collection before | After |
|---|---|---|
| 1 | 630 | 499 |
| 3 | 430 | 365 |
| 75 | 348 | 297 |

By calculation, 16 bytes of each gain are the chunk's. With 3 per tenant, a garbage collection on one busy core took 96, 95 and 105 ms before, and 73, 140 and 84 ms after, alternately, which shows no gain.

At 10 million, 42% of a log node's heap is the 208-byte `Collection`, of which 72 are for scheduling. It still has two pointers, so the collector scans it, and the heap may grow by 60% between cycles.
Removing them means passing the registry to each of its methods, which was not built.

## Resident memory

At 10 million collections the live heap was within the target, but the process had 810 to 860 bytes per collection. There were three causes:

| Cause | Change | Gain by itself |
|---|---|---|
| Every collection had 72 bytes for scheduling, which are zero when it is idle | A table of the other states, addressed by a 4-byte index | 64 bytes, by calculation |
| The runtime keeps free memory up to the next heap goal | A release after two idle minutes. Huge pages are off until the next activity, so that `khugepaged` does not refill the gaps | 9,280 to 4,780 MB in one run, in which the history of the last flushes also expired |
| Scrubs allocated every block that they read, so an idle heap grew by 4 to 8 MB/s | Reused buffers, and no decompression | 0.9 MB/s remain |

With the table, a flush at 30,000 collections took 5.2, 6.8 and 6.0 µs, against 6.3, 6.5 and 7.5 before, alternating on a busy machine.
A pointer to the schedule was rejected: a collection waits an hour for its merge, so a busy node would have millions of objects to mark again.

The release has a price. Long-lived chunks alternate with garbage, so it split nearly all huge pages: 7,800 MB fell to 690. The effect on the next burst was not measured.
[Their gain](hot-path.md) in CPU per step was within the noise, but up to 15% for a flush at 3 million collections.

The runtime still collects every two minutes, which takes 2 to 4 CPU seconds at 10 million on a busy machine, and misses the target for idle CPU. The probable cause is the
3.7 million tenant and database records of the 30 shards, with several pointers each. Making them pointer-free, or suspending the collector of an idle process, was not built.
