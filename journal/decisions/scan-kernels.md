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

## Page faults

Goroutine dumps of the pool had up to four queries of one node in the page fault with which a reader detects a paged-out file. A fault keeps its processor. For 10 s after a disk read, readers of that file
now call `mincore` instead. Its effect on latency was not measured. At first any slow access started those 10 s, and `mincore` then took 18% of a resident one-user query. Now only its own result does.

## Not built

By operation count, these do not pay at ten queries per pass: one table lookup per sign byte for 16 or 32 queries; an integer threshold per block, which passes more rows; omitting a query's weakest tables,
which differ between the queries of a group.

## arm64

NEON serves the sign scan, the second bits, the 4-bit and int8 products, float32 products and k-means. Rotation, encoding and float64 distances stay portable. The kernels ran only under QEMU, so no speed is known.
