# Narrow margins for rows with independent errors

**Problem.** At full size, the 2% of queries on two large collections took 84 of 115 cores. [The fix of J11](../bugs/j11-low-recall-of-single-topics.md) had widened every margin
to 5 deviations, because similar rows share their errors. A scan of uniform rows then tested the second bit of a fifth to a third of its rows, at 23 ns each, and read 17,000 4-bit codes.

**Decision.** Make the errors independent where that is possible, and keep the wide margin where it is not.

1. Each segment has its own rotation. Copies in different segments then have independent errors. A query builds its tables per segment anyway.
2. `Build` marks the rows whose sign codes differ from another's in at most 20.5% of the bits, with 16 locality-sensitive hashes of 24 bits. They keep 5 deviations.
3. The other rows get 3.5. A row that few unrelated rows match keeps 5, which costs nothing, because few rows pass for it.
4. With lists the margin is 4, and for fewer than 5 results 4.5. Neither value was varied.

Merges and splits encode the float32 vectors again, and a search prepares its query per part, so no code is shared between segments. The covering index
repeats a segment's codes and is read without the index, so it stores the seed too. The log tail keeps the shared rotation and the wide margin.

## Recall

`BenchmarkTopics` runs single queries on 6,400 rows in 1 to 32 segments: uniform rows, groups at cosines from 0.75 to 0.9999, varying norms, filters, earlier segments beside
new ones, 128 dimensions and zero padding. It also runs on 100,000 clustered rows, and on 394,000 real embeddings. The threshold is exact from the first row, which is the worst case.

In all three spaces together, **none of 1,075,500 topics had a recall below 0.9,** and the lowest mean of a case was 0.9998. These variants ran five cases in `cosine`, with 125,000 topics:

| Variant | Topics below 0.9 | Lowest |
|---|---|---|
| The design | 0 | 0.9 |
| No marks | 22 | 0 |
| One rotation for all segments | 8 | 0.6 |
| A margin of 3 for the 1-bit and 2-bit codes | 1 | 0.8 |

One of the eight was a topic of uniform rows, for which the rotation makes no difference. **So the design can have such a topic too.** A topic misses one row with a probability of about 1.2e-3, and two with about 6e-7.
That leaves no room for a narrower margin. In a prototype, a margin of 3 had 5 topics at 0.8 among 760,000.

## Roofline

ns per row and query of 384 dimensions, for the sign kernel alone on codes in memory (`BenchmarkRoofline`). Reading the 52 bytes of a row is one limit. The lookups are the other:
about 190 vector operations per 64 rows with AVX-512, and 560 with AVX2, which is 0.5 and 1.4 ns at four per cycle and two threads per core.

| CPU | Prefetch | Reading only | 1 query per pass | 2 | 5 | 6 |
|---|---|---|---|---|---|---|
| Zen 4, AVX-512, one thread | Into L1 | 1.75 | 2.78 | 1.55 | 1.02 | 0.92 |
| | Into L2 | 1.93 | 2.66 | 1.12 | 0.70 | 0.74 |
| Zen 4, AVX2, one thread | Into L1 | 1.98 | 2.61 | 1.47 | 1.23 | 1.15 |
| | Into L2 | 2.17 | 2.42 | 1.36 | 1.02 | 1.16 |
| Zen 3, AVX2, one thread | Into L1 | 3.43 | 3.52 | 1.70 | 1.14 | 1.39 |
| | Into L2 | 3.31 | 3.76 | 1.68 | 1.16 | 1.20 |
| Zen 3, AVX2, 16 threads | Into L1 | 8.9 | 8.7 | 4.3 | 1.97 | 1.77 |
| | Into L2 | 10.2 | 12.2 | 5.6 | 2.49 | 2.19 |

Each row is one run. The prefetch into L2 gains on Zen 4, and nothing on Zen 3. With 16 threads it was slower there, but so was the plain read, which has no prefetch instruction. That comparison needs a repetition.

## What each change gains

`BenchmarkSharedScan` with 4 million uniform rows on the Zen 3 VM, in CPU ns per row and query. Each variant lacks one change. Three alternating runs, whose noise is up to 60%.

| Variant | Alone | 5 per pass | 10 per pass |
|---|---|---|---|
| All changes | 11.4; 6.6; 7.1 | 5.1; 4.4; 4.1 | 4.5; 4.8; 3.3 |
| Margin 5 | 19.3; 21.5; 13.6 | 11.0; 11.9; 6.8 | 9.6; 9.6; 7.0 |
| No [distance limit](distance-limit.md) | 12.5; 11.2; 8.3 | 9.1; 8.1; 7.2 | 8.5; 6.0; 6.1 |
| Second bits summed per row, without a transposition | 9.8; 10.3; 10.8 | 6.1; 5.5; 6.6 | 5.6; 4.4; 3.7 |
| Prefetch into L1 | 9.4; 7.4; 7.3 | 5.1; 5.6; 3.5 | 4.5; 4.9; 3.3 |

- In the CPU cache, the transposition tests a row in 5.4 ns instead of 10 with AVX2, and in 3.6 instead of 6.9 with AVX-512. Below 16 and 40 rows, the sum per row is faster.
- Two comparison sorts and the test for dead rows took 7% of a profile of 20 million rows. Their replacements take about 1%.
- On Zen 4, prefetching the second bits into L1 or not at all made a shared scan 28% to 55% slower, in one run each.
- On 394,000 real embeddings with queries from another source, all changes together took a search from 4.4, 4.7 and 4.3 ms to 2.6, 2.6 and 2.8. It reads 1,120 4-bit codes instead of 2,860.

**Compaction.** A rotation is 1,152 random signs per segment, and encoding a row with it costs the same. The marks are the added work: `BenchmarkBuild` of 500,000 uniform rows ran at
174,000 and 192,000 rows/s before, and at 177,000 and 167,000 after. An index grows by one bit per row, and by two in `l2`.

## Through HTTP

`tools/large/measure.sh` at 100 queries/s and 100 writes/s, on the Zen 3 VM. CPU ms of both query nodes per query, in three alternating runs.

| Collection | `8c53c575` | After | Note |
|---|---|---|---|
| 3 million uniform rows | 64.6; 62.5; 65.0 | 21.7; 22.7; 31.1 | In the last run, the vCPUs waited 182 s for the host, against under 1 s in the others |
| 1 million clustered rows | 11.9; 10.9; 11.8 | 9.4; 9.9; 16.9 | The same last run |
| 400,000 real embeddings and 100,000 zero vectors | 106; 98; 110 | 7.7; 6.4; 12.0 | The same last run. This measures [ties](tied-distances.md) |
| 400,000 real embeddings, on a busy Zen 4 VM | 7.1; 6.9; 11.3 | 7.3; 5.8; 7.2 | The gain is within the noise |

At [20 million rows](../../docs/operations/large-collections.md#queries) and 200 queries/s, a query costs 3.7 ns per row. That is 1.9 times the sign kernel's share of it, and 2.6 times the kernel's instruction count.

| Stage | Share of the CPU time |
|---|---|
| Sign kernel, with the prefetches of second bits | 54% |
| Listing and testing the rows that pass | 23% |
| 4-bit codes and vectors, from the page cache | 11% |
| Query tables, calls, writes and the runtime | 12% |

Each query makes two calls. There was no hedge at 100 queries/s, and 1 and 274 for 2,700 queries in two runs at 200. 12% to 20% of the queries took a further round, against none in earlier runs.
Their number and the latencies fit the lookups that correct an early search after a write, but that was not verified, and a million rows did not reproduce it.

## What stands in the way

- **400 queries/s on 16 vCPUs with AVX2.** By its instruction count, the sign kernel alone needs 11 of them. Before the transposition, 28% of the queries failed at that rate, and the run was not repeated.
  An integer form of the kernel's test would save an estimated 8% of it. Two queries per table, at 3 bits each, would save 20%, but add more than that in 4-bit reads. Neither was built.
- **4-bit codes outside the page cache.** A query of 1.6 million uniform rows then reads 4,700 pages, in 188 ms and 149 ms of CPU. Only a third bit in memory would reduce that much, and a row has 6 bytes left of its 128.
- **Medium collections.** In the index, 50,000 uniform rows take 0.9 ms instead of 3.1. Through HTTP, in the first seconds after the first query, they took 5.1 and 5.2 ms instead of 7.0, which is 13 times the cost of 1,000 rows.
  On Zen 4, a profile of those seconds showed downloads. After a warm-up there, three consecutive measurements took 1.2 ms each instead of 2.8 to 3.7, or 5.1 to 7.8 times the cost of 1,000 rows. 10,000 rows keep the wide margin, and are unchanged.
