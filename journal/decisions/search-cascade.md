# The search cascade

All figures are for 384 dimensions on a shared Zen 5 VM. "Prototype" figures come from C++ and Go prototypes on a lightly
loaded VM. The others were taken at load averages of 25 to 120 on 32 vCPUs, and vary by 2x; compare only within a table.

## Problem

Recall@10 must be 0.9 without tuning, also on independent Gaussian vectors, which have no structure to index.

| Prototype, 1 million Gaussian rows, one core | Recall | ms per query | Build, rows/s |
|---|---|---|---|
| faiss flat | 1.00 | 70 | |
| faiss HNSW32 | 0.93 | 217 (scores half the rows) | 1,290 |
| faiss IVF1024 flat | 0.90 | 58 (scans 69%) | 106,000 |
| faiss PQ96x4 FastScan, rerank 3,000 | 0.91 | 3.6 | 202,000 |
| 1-bit scan, 4-bit refinement, rerank 30 | 0.97 | 2.8; 0.83 with 16 queries per pass | over 4,000,000 |

So every row is scanned, and the work is to make that cheap. 1-bit codes alone need 13,000 float32 reads at 20 million rows;
4-bit codes in RAM cut that to about 30. Without centring, uniform [0,1) data needs a 50 times deeper rerank.

## Error bounds instead of a rerank depth

Each stage keeps a row if its estimate, less a multiple of its standard deviation, reaches the shared threshold. A fixed depth
fails on groups of near-duplicates. The estimator is exact when the query is the row, apart from the quantization of the query,
so a margin of 7 deviations of that error guarantees that a stored vector finds itself.

| 1-bit margin, deviations | Recall@10, 100,000 uniform | Duplicates, correlated filter | CPU ms, 1 million, 16 clients |
|---|---|---|---|
| 1.6 | 0.993 | 0.981 | 2.27, 2.35, 1.80 |
| 1.35 | 0.986 | 0.943 | 1.72, 1.70, 1.69 |

Searches of 262,144 or more allowed rows first used 1.35, and the others 1.7. Two cases showed that errors do not average out when
neighbours share their codes:

- k=1 on a million duplicated rows gave 0.91 at 1.35, and gives 0.945 at 1.7, which k below 5 then used.
- 2 dimensions with a correlated filter gave 0.89. Below 16 dimensions both margins are 3.5, which gives 0.98 or more.

## The scan kernel

Blocks hold 64 rows, so one block matches one word of the filter bitmap, and AVX2 reads the same layout. A lookup table
repeated four times lets `VPERMB` ignore the upper index bits, which removes all masking. Scale and bias are bfloat16, rounded
so that they can only admit more rows; unlike float16 they cover any norm.

| Change, in order | CPU ms per query, 1 million rows, 16 clients |
|---|---|
| 16-byte tables, broadcast on load | 3.1 (one run) |
| Tables stored at 64 bytes; `VPAVGB` before the 16-bit sums | 2.79, 2.68, 2.54 |
| The kernel lists passing rows and prefetches their records; cheaper test before the bounds | 2.27, 2.35, 1.80 |
| Margin 1.35 | 1.72, 1.70, 1.69 |
| Failed: each query of a pass prefetches a share of the next tile | median 2.19 against 2.10 without, 12 alternating runs |

- Wrong guess: that `VBROADCASTI32X4` from memory is only a load. On Zen 5 it competes with `VPERMB`: 0.17 ns each, 0.35 ns
  for the pair, against 0.17 ns for `VPERMB` with a memory operand.
- A benchmark over never-written memory showed no gain from that change (1.37 ns per row), probably because all its pages
  alias the zero page. The benchmark now writes its blocks.
- The kernel takes 0.45 ns per row from L2 at best and 0.67 ns at the median of 300 short runs. The prototype took 0.51 ns for one
  query. Its multi-query kernel took 0.32 ns; by instruction count one seemed to save about 10% here.
- The target of 1.2 ms per million rows under load was not reached on the loaded machine, and no idle machine was measured.

## Shared passes

One query is bound by memory bandwidth. A scan joins a cyclic pass at its current unit, and a worker runs all members over
one 2,048-row tile while it is in L2. On 1 million rows, CPU per query was 5.4, 3.1 and 1.9 ms with 1, 4 and 16 clients.
Nothing waits for a batch to form, so under open-loop load the workers stay busy and the batch grows with the rate.

## Second round: 20 million rows

The index alone took 29 ms per query at 400 queries/s, against a floor of 11. The runs below are single ones on the shared Zen 5 VM, whose
cores were shared with other guests: a `VPERMB` and an add took 0.18 ns at best and 0.30 ns on average. Compare only within a row.

| Change | Measured on | Before | After |
|---|---|---|---|
| AVX-512: six sign bits per lookup in the same layout, four queries per call | Kernel, from L2, ns per row and query | 0.81 | 0.49 to 0.55; 0.37 at best |
| AVX2: four queries per call, with the 16-bit sums on the stack | The same | 1.9 to 2.3 | 1.15 |
| The AVX-512 kernel, and passes on one virtual clock | 20 million rows, 12 saturated workers, p50 and p99 ms | 73, 97 | 23, 36 |
| Cycle of 12 ms instead of 4, so fewer workers and more queries per pass | 1 million rows, 1,000 queries/s, CPU ms and p50 ms | 2.5 to 2.8, 4.7 | 1.8 to 2.0, 12.7 |
| Smallest margin 1.1 instead of 1.35 | Recall@10 at 20 million rows | 0.985 | 0.971 |
| Dead rows tested after refinement instead of in a bitmap per query | Share of a query node's profile, 10 million rows | About 12% | About 2% |

- **Wrong guess: that 29 ms was the cost of a query.** Every idle worker took a unit, so 12 workers were always busy, and 12 cores / 400 is 30 ms
  whatever the kernel does. Only fewer workers make the passes fuller. Sleeping between units would also have slowed closed-loop clients; one worker
  therefore always runs.
- Passes took turns unit by unit, so a short part finished before a second query could join it. Each now advances in proportion to its length.
- **The quiet benchmark machine had no AVX-512**, which showed only in its profile. The AVX2 kernel was then still for one query, and
  400 unfiltered queries/s overloaded it. The kernel for four was written afterwards, and has not run there.
- Failed: an AVX-512 kernel for the 4-bit products (7.7 against 8.3 ns per row, both without prefetches; no gain with them), and `PREFETCHT1` for the codes.
- Not built, by operation count: a bit-sliced layout that scans only the query's largest components needs a third of the operations, but refines 2.5 times
  as many rows. Refining only after the scan saves a tenth of them at equal recall.
- The kernel mapped ext4 files with 2 MiB pages without advice, and `MADV_HUGEPAGE` changed nothing. A cache on tmpfs gets 4 KiB pages.

All these changes together, with `tools/large/measure.sh`, old and new query nodes alternately on the same data
([machines](../measurements/large-collection-baseline.md#queries)):

| Case | Figure | Before | After |
|---|---|---|---|
| AVX2, 20 million, 400/s, 60% filtered | p99 ms | 852, 301, and 1.2% failed | 115, 106, 114 |
| The same, unfiltered | Failed | 55, 45, 53% | 32, 33, 41% |
| AVX2, 1 million, 500/s | CPU ms; p50 ms | 7.2 to 8.1; 5 to 6 | 3.8 to 4.4; 15 |
| AVX2, 1 million, 1,500/s | CPU ms | 3.77, 3.76, 3.78 | 3.07, 3.18, 3.27 |
| AVX-512, 16 million, 500/s, 60% filtered | p99 ms | 422, 367, and 35% failed | 41, 45, 43 |
| The same, unfiltered | Failed; p99 ms | 36, 29, 65% | None; 123, 120, 92 |
| AVX-512, 1 million, 1,500/s | CPU ms | 3.08, 3.01, 3.19 | 2.11, 2.02, 2.07 |

In the third old run on 16 million rows the query nodes used only 5.5 cores, as if one node held all partitions after the restart. A later run of the
new version with AVX2 forced showed the same, and is not reported. The cause was not found.

### A margin that follows the data

A search of k in n rows without structure refines about 3.6 x sqrt(k x n) rows at a margin of 1.1. One that has refined fewer widens its margin, up
to 2.3. Wrong guess: that this would cover duplicates. Their copies are all refined, so the count is no lower, and their recall@10 on a million rows fell to 0.949.
A search now treats a result whose bounds are closer than those of distinct rows as duplicates, and uses 2.1: recall@10 is 0.966 to 0.982.
Fewer than 5 results use 2.3, which raised recall@1 with duplicates from 0.945 to at least 0.975.

## Small sets

From 128 rows a set adds int8 codes with Cauchy-Schwarz bounds, so results stay exact. In one run, cache-cold:

| Rows | float32 scan, us | With codes, us |
|---|---|---|
| 200 | 29 | 21 (int8) |
| 1,000 | 145 | 56 (int8) |
| 4,000 | 583 | 202 (int8) |
| 5,000 | 742 | 143 (cascade) |

That run multiplied a float32 query with the codes, at 23 ns per row in cache. An int8 query with `VPDPBUSD` takes 12 ns, and
doubles the bound. The cascade would be faster from about 2,000 rows; sets keep exact results up to 4,096.

`Query.Exact` skips all codes. It is off by default because it took 8 times as long at 50,000 rows, and reads every vector.
