# Scheduling scans, and the memory that they read

Figures are CPU ms per query of `BenchmarkPartitions`. "Quiet" is an idle 32-vCPU AMD EPYC VM **without AVX-512**: 3 million rows in 24 segments,
8 threads, three alternating runs of all changes in this entry, [filter-planning.md](filter-planning.md) and the last section of
[search-ivf.md](search-ivf.md) together. "Busy" is a Zen 5 VM at a load average of 30 to 60: 2.4 million rows, 6 threads.

## Problem

- A bulk load of 3.2 million clustered rows on 5 cores failed 900 to 1,400 queries after its first split. Each IVF probe was a pass, and the
  scheduler visited all passes up to three times per work unit, under one mutex. Each of 8 partitions also probed every segment from before the split.
- One worker always ran at full speed, so a node spent a core on scans however small its share was, and a lone query took all workers.
- Codes that were read from the disk had 4 KiB pages. Rows outside the page cache took 48 to 125 serial page faults per query.

## Design

- Passes are in a heap by due time, in real time. A pass is due when its earliest member is, so a backlog ends with the queries that
  caused it. Probes and gathers run on the caller up to about 1 ms, and otherwise in units of that size.
- The worker count is proportional to the lag, with hysteresis. With at least three queries in a pass, the last worker sleeps too.
  A threshold of two would pace two closed-loop clients forever; one of five would rarely be reached at 200 queries/s (by calculation).
- A group of partitions searches a shared segment once. A row is live if any of them has it.
- Codes are copied to anonymous huge pages, once per file. `MADV_HUGEPAGE` on the file was not built: it depends on the file system, and
  leaves the codes to compete with row reads for the page cache. The copy took 1.4 to 2.4 s of CPU for 620 MB on the busy VM, once per load.
- The first access to each value is timed. After one that took 40 us, the others are requested together. Always calling `MADV_WILLNEED`
  added 0.5 ms with resident pages in a prototype. Remembering a slow access for a second kept a resident collection in that mode; it is now 5 ms.

| Case | Before | After |
|---|---|---|
| Quiet, 20 queries/s | 17.7 to 18.7 (p50 8 to 15 ms) | 12.1 to 12.4 (p50 12.5 ms) |
| Quiet, 100/s | 9.1 to 9.8 | 8.3 to 9.9 |
| Quiet, 400/s | 6.3 to 6.7 (p99 36 to 37 ms) | **7.2 to 7.7, worse** (p99 31 to 37 ms) |
| Busy, 400/s, AVX2 forced; two alternating rounds of three | 7.0 to 7.7 | 5.4 to 5.8 |
| Busy, 400/s, AVX-512; one run each | 5.6 | 4.7 |
| Quiet, values paged out, 300/s | 11.9 to 13.1 (p99 142 to 1,904 ms) | 6.6 to 7.4 (p99 33 to 36 ms) |
| Quiet, 400/s again on another VM, as the only case of each run | 6.9 to 7.3 | 5.4 to 6.5 |
| Quiet, `BenchmarkOpenLoop`: 20 million rows, 400/s, 12 workers, overloaded in both | 34.7 to 39.8 | 32.4 to 41.6 |

The two quiet comparisons at 400/s disagree, and the cause was not found, so no gain is claimed at that rate.

The clustered bulk load was run once more, on 5 cores of a quiet VM with the pool's changes too. The stall is gone: failures count as 10 s, and the
collection's p99 stayed below 1 s in every 5 s. It was 170 to 760 ms from 40 s on, far above 50 ms. A time limit ended the run
during its audit, before it printed the number of failures and the recall.

## Why 1.2 ms per million rows is missed at 3 million

On the busy VM with AVX-512, 2.4 million rows at 400/s took 3.9 to 4.0 ms. With refinement switched off they took 2.8 to 2.9, which is
already 1.2 per million. The kernel takes 0.43 ns per row from L2, and 0.73 in that run; one core read memory at about 12 GB/s, which
is 0.43 ns per row for ten queries per pass. Without the kernel's prefetch of 4-bit records the query took 4.3 to 4.5 ms.

Not built: a bit-sliced scan. By operation count it brings the scan to that memory floor but refines 1.5 to 2.5 times as many rows, which
cancels most of the gain at 3 million rows, and leaves about 30% at 10 million per node. It needs a second layout for unequal norms.
It was built later: [sign-planes.md](sign-planes.md).
