# The cost of a full scan beside its sign kernel

## Problem

In the full-size run, nine pool servers with AVX-512 spent 35% of their CPU time in the sign kernel, and 22% on the 3% of the rows that pass it. Under half of the latter was assembly.
Every unfiltered query also waited 27 ms for its pass.

## Roofline

By instruction count, a block of 64 rows and 384 dimensions takes about 560 vector operations per query with AVX2, and 190 with AVX-512. At four per cycle and two threads per core, that is 1.4 and 0.5 ms of a
vCPU per million rows. The AVX2 kernel was measured at 1.3, so it was left alone. With AVX-512 and five queries per pass, the kernel took 0.8, at 13 GB/s per core: it waits for memory.

## Changes

`BenchmarkOpenLoop` with 6 million uniform rows at 400 queries/s, alternately on ten reserved vCPUs of a busy Zen 5 VM.

| Version | CPU ms per query | Recall |
|---|---|---|
| Before | 9.5, 8.5, 8.7 | 0.9985 |
| One kernel sums the second bits, gathers the sign sums and the factors, and compares. A work unit adds its pending rows once. The threshold has its own cache line | 6.9, 7.8, 7.8 | 0.9985 |
| Also a 1-bit margin of 2.5 instead of 3, for a million distinct rows or more | 7.1, 6.8, 6.3 | 0.9970 |

The three parts of the second row were not timed apart. In the profile before, the threshold's cache line and the mutex were 11% of the workers' time.

Passes over 1.5 to 8 million rows are now due after 12 or 16 ms instead of 24. That shares each pass among fewer queries, so it trades CPU time for latency: in three further pairs of runs, the median fell from 25.5 to 17.5 ms, and the CPU time rose from 6.7 to 7.0 ms to 6.7 to 7.6.

**With AVX2 only, the gain was small.** 20 million rows through HTTP on 16 vCPUs, one run each:

| Queries/s | Before: p50; p99 ms; CPU ms | After |
|---|---|---|
| 200 | 39; 84; 67 | **208; 477, worse**; 55. The cause is unknown |
| 300 | 146; 481; 51 | 77; 171; 51 |
| 400 | 19% failed | 15% failed |

At 300/s the sign kernel then had 62% of the CPU time, the second bits 14%, and int8 scans of small segments and memtables 6%.

## Second round

20 million uniform rows through HTTP, on 16 vCPUs of a Zen 3 VM (AVX2). A profile at 300 queries/s had 62% in the sign kernel, 13% in the second bits and their positions, and 1% to 8% in int8 scans.

**Roofline.** The kernel took 1.25 ms of a vCPU per million rows. At four vector operations per cycle and two threads per core, its 564 operations per block need about as long. 384 of them are the lookups and their additions.
400 queries/s therefore need 10 of the 16 vCPUs for this kernel, and 7 for one with no other instruction.

| Change | Its own effect |
|---|---|
| Margins of 2 deviations for both bits, instead of 2.5, for a million distinct rows or more | `BenchmarkOpenLoop`, 5 million rows at 600/s, two runs each on a busy Zen 5 VM: with AVX-512 from 5.2 and 5.3 ms to 4.2 and 4.1; with AVX2 from 9.2 and 7.7 to 8.1 and 7.4. Recall fell from 0.999 to 0.990 |
| Six queries per kernel call instead of four | In the same series 4.4 and 4.3 ms with AVX-512, **slightly worse**, and 7.5 and 7.7 with AVX2: no gain where memory is the limit |
| 1-bit codes for the small segments and the memtables of a large table | The int8 scan grew with each flush, to 8% of the profile before a merge. It is now below 0.6% |
| Two unconditional positions per mask word instead of four | From 2.3% of the profile to 1.7%, together with the first row |
| A work unit groups its pending rows by sorting | The grouping was quadratic in the queries of a pass: 2% to 5% of an overloaded node. The sort was not timed alone |
| The cycle follows all passes of a node | Not timed. On separate machines, a node with 2.5 and 1.6 million rows of two collections had spent 4.2 ms per million rows, and one with 4.7 million of one collection 2.3 |

The first four together, alternately on the same data, three runs each:

| Queries/s | Before: p99 ms; CPU ms | After |
|---|---|---|
| 200 | 65, 440, 89; 60, 63, 66 | 52, 53, 51; 51, 48, 48 |
| 400 | 24%, 13% and 12% failed | **19% failed**, 115, 397; 40, 35, 36 |

### The slow runs

The p99 of 477 ms at 200/s above was taken for a regression. In nine runs of that code, seven had 65 to 89 ms, like the 84 ms before it, and two had 440 and 524.
Neither had a major page fault or a merge, and both nodes used the same CPU time. That excludes the page cache, merges and the placement.

One of them was sampled each second. It began with 500 more goroutines on nearly idle nodes, and had a p99 of 496 ms in its first 5 s and 84 ms in the next. Writes were not delayed, so the generator had not stalled.
**What those first queries waited for was not found.** With 1 and 3 million rows, 24 starts after pauses of 3 to 22 s did not show it.

Two things prolong such a backlog. The scan workers were already 80% busy. And a forwarded query that has waited 150 ms is hedged on a second coordinator, which repeats the scan on the same owners:
the overloaded runs had 1,400 hedges in 5,600 queries. Such hedges were refused afterwards, which these runs predate.

With 1.1 million rows of 128 dimensions, `BenchmarkRecall` gave at least 0.995 for a top 10 and 0.990 for a top 1, over its ten distributions and three spaces.

**A wrong step.** The narrower margin first narrowed the upper bounds too, to 1.2 deviations. Over 1% of the searches then repeated their scan, and the p99 rose from 19 to 34 ms.

**Not built**, by operation count. Fewer sign bits, or bit planes for a query's largest components, save less in the kernel than they add in second bits, at 19 ns per row that passes.
A 16-bit test of the rows would save 4% of the kernel.

## Page faults

Goroutine dumps of the pool had up to four queries of one node in the page fault with which a reader detects a paged-out file. A fault keeps its processor. For 10 s after a disk read, readers of that file
now call `mincore` instead. Its effect on latency was not measured. At first any slow access started those 10 s, and `mincore` then took 18% of a resident one-user query. Now only its own result does.

## Not built

By operation count, these do not pay at ten queries per pass: one table lookup per sign byte for 16 or 32 queries; an integer threshold per block, which passes more rows; omitting a query's weakest tables,
which differ between the queries of a group.

## arm64

NEON serves the sign scan, the second bits, the 4-bit and int8 products, float32 products and k-means. Rotation, encoding and float64 distances stay portable. The kernels ran only under QEMU, so no speed is known.
