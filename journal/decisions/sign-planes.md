# Sign planes: a full scan that reads a third of the bits

[The disk tier](disk-tier.md) has replaced this design.

All figures are for uniform unit vectors of 384 dimensions and a top 10. A time in ns per row is also one in ms per million rows. "Busy" is a
Zen 5 VM that ran other work; compare its figures only within a table.

## Problem

20 million rows at 400 queries/s on 8 machines had a median of 61 ms and took 1.8 ms of CPU per million rows. The table scan reads 52 bytes per row,
and one core reads 25 to 30 GB/s, so a query alone costs 1.7 to 2.2 ns per row before any refinement. Shared passes divide that, but each query then
waits 24 ms, half of its budget. At 200 unfiltered queries/s per collection a pass has five members, and in `fleet` it has one.

## Design

The largest third of a query's components carry 82% of its squared norm. With one bitmap per component, a scan reads only those, and counts each
row's sign mismatches with carry-save adders. By calculation, for a recall of 0.96 among 50 million rows:

| Share of the planes | Bytes per row | Correlation with the true score | Rows refined |
|---|---|---|---|
| All, with lookup tables | 52 | 0.80 | 0.09% |
| Half | 24 | 0.755 | 0.26% |
| A third | 16 | 0.715 | 0.6% |
| A quarter | 12 | 0.67 | 1.4% |

- A count cannot be scaled per row, so only an index whose rows have nearly equal norms and biases gets planes. Others keep the blocks, which IVF lists and
  the log tail need anyway. Planes for the bias, and rows sorted by norm, were considered and not built.
- The threshold starts where the size of the **whole collection** predicts it for uniform rows. The final threshold verifies that, and the scan is repeated if
  it was wrong. Without the verification, recall was 0.38 for queries along which the rows vary little, and 0.79 for `l2` queries of norm 0.02.
- Planes span the whole segment, so the length of a run is chosen at run time. Transposing at load instead would have kept the format, at 48 more bytes per row
  or with a copy that partitions cannot share.

## The kernel

A C prototype with 160 planes, on one of eight Zen 5 VMs. The two slowest VMs took twice as long. A sequential read of 52 bytes took 1.52 ns.

| AVX-512, ns per row and query | Alone | 3 per pass | 8 per pass |
|---|---|---|---|
| 16 planes at a time in runs of 4 KiB, no prefetch | 0.91 | 0.79 | 0.57 |
| The same in runs of 1 KiB, prefetching 256 bytes ahead | 0.82 | 0.63 | 0.46 |
| **Runs of 8 KiB, 512 bytes ahead** | 0.74 | 0.57 | 0.47 |
| All planes per column with counters in registers, prefetching the next tile of 1 KiB | 1.07 | 0.70 | 0.49 |

Three queries per pass save only a quarter, so plane scans do not wait for each other: they are due within 4 ms. The Go kernel took 0.83 to 0.97 ns on the busy VM,
and 0.35 from the cache. `PREFETCHT1` was 15% slower, and `PREFETCHNTA` equal.

## Refinement

It then took 40% of a scan, at four cache lines per row. On the busy VM, 4 million rows as a fifth of a collection, one thread, alternated in one process:

| Change | Without, ns per row | With |
|---|---|---|
| Failed: the plane kernel prefetches the previous tile's records | 1.33 | 1.42 |
| A first test on the two aligned cache lines of a record | 1.23 | 1.09 |
| With that, 96 planes instead of 128 | 1.09 | 1.05 |

The first result suggests that one core's outstanding misses bound both phases, so only fewer lines help. The window test lowered recall from 0.970 to 0.967 (600 queries).

## Result

`BenchmarkOpenLoop`, old and new alternately, three runs each:

| Machine, rows, queries/s | Version | CPU ms | p50 ms | p99 ms |
|---|---|---|---|---|
| Busy, 6 million, 40/s | Lookup tables | 16.3 to 18.8 | 13 | 14 to 20 |
| | **Planes** | 9.2 to 10.5 | 5.1 to 5.6 | 6 to 11 |
| Busy, 6 million, 400/s | Lookup tables | 5.6 to 6.0 | 25 | 28 to 42 |
| | **Planes** | **7.0 to 8.1, worse** | 5.4 to 8.6 | 7 to 31 |
| | Planes, due within 12 ms | 6.4 to 6.5 | 13 | 14 to 27 |
| Quiet with AVX2 only, 4 million, 200/s | Lookup tables | 6.9 to 8.2 | 25 | 29 |
| | Planes, before the window test | **10.3 to 11.6, worse** | 5.2 to 5.4 | 10 to 11 |

So planes save 45% of the CPU where queries are rare, and cost 20 to 50% more where ten or five shared a pass, for a fifth of the wait. Latency decided it: between machines the barrier
and the calls already take 15 to 20 ms. Recall@10 was 0.960 to 0.970 here.

Wrong guess: that this would meet the target on 8 machines of 4 cores. The median of 400 unfiltered queries/s fell from 61 ms to between 37 and 51, now beside 400 writes/s. But the scan took 1.5 ns per row
there, so the two slowest machines kept their three workers busy, and the p99 per 5 s stayed at 58 ms or more. Those two were each other's standby.
