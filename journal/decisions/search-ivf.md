# IVF lists and their calibration

Figures are for 384 dimensions and 200 fresh queries, on a shared machine. A bound has since replaced the stopping rules below
([a2-ivf-recall.md](../bugs/a2-ivf-recall.md)); the calibration now only decides whether lists are built, and how many are visited in order.

## Problem

On clustered data a probe of 1% of the rows finds the neighbours; on Gaussian data 0.95 recall needs 81% of them, and storing
rows in two lists scans more still (prototype). Users set no probe count, so each segment decides for itself.

## Design

- The build runs k-means with sqrt(rows) lists, at most 1,024, on 32 rows per list. If neighbours within that sample are
  spread over more than half of it, the build stops there and writes one list: 350,000 rows/s on uniform data, against 65,000
  on weakly clustered data, where lists were built, calibrated and discarded.
- 256 rows outside the sample then search the finished codes. The index stores how many rows hold 98.5% of their top 10 and
  top 100. Above 40% it is rebuilt with one list, because full scans are shared between queries and probes are not.
- A calibration query's duplicates are excluded from its neighbours: they share its list, which would suggest that one probe is enough.
- The budget counts allowed rows, so a filter probes more lists.

| Rows | Calibrated share of rows |
|---|---|
| 1 million clustered | 0.7% |
| 1 million in a 12-dimensional subspace | 2.3% |
| 1 million drifting | 6.7% |
| 100,000 all-MiniLM-L6-v2 embeddings | 37% |
| Uniform, duplicated, weakly clustered | one list |

## Stopping rules

A probe stops when three rules agree. In the prototype the calibrated count alone gave 0.83 on shifted queries, and the margin
alone (lists within 0.2 of the last result's squared distance from the nearest list) gave 0.48 on subspace data.

Both together still failed when a filter allows only rows far from the query, as a per-user filter can. The third rule extends
the probe to three times the rows scanned before the last improvement.

| 1 million rows, cosine | Two rules | Three rules |
|---|---|---|
| Clustered, correlated filter: recall@10 | 0.900 | 0.998 |
| Shifted queries, correlated filter: recall@10 | 0.926 | 0.997 |
| Clustered, no filter: recall@10 | 0.986 | 0.995 |
| Clustered, no filter: CPU us (one run each) | 196 | 232 |

## Inner product

- Ranking lists by the centroid's dot product prefers narrow lists, whose centroids are longer. Calibration then rejected lists
  on clustered unit vectors. Subtracting each list's spread gives the same order as l2: 5.4% probed at 100,000 rows.
- With lognormal norms, recall@10 was 0.906 and recall@1 0.67. The first guess, too few probes, was wrong: one row with 100 times
  the median norm was in most results, and its list was always probed. Its centroid was far from every query, so its 1-bit error
  was large and the same for all queries, calibration queries included. Such data now gets one list, with recall@10 of 0.995 at 1 million rows.

## Many segments

3 million clustered rows in 24 segments cost 3.1 to 3.4 ms per query, five times the rate of one large segment. They now cost 1.2 to 1.4 ms on
the quiet machine of [scan-scheduler.md](scan-scheduler.md), which is 0.4 per million rows against a goal of 0.2. On its busy machine, in order, not alternated:

| Change | CPU ms, 2.4 million rows |
|---|---|
| None | 3.7 |
| 4-bit codes of the centroids bound their scores, and only the nearest are read; dead rows are tested after refinement | 2.3 to 2.6 |
| A list prefetches the next; a probe ends at a gap in the centroids' distances (with a fix to the page requests, and a warmer benchmark) | 1.7 to 1.9 |

- Deferring dead rows without more let deleted lists count as probed: recall was 0.45 when the fifth of the rows nearest to the query was dead.
  Sampling four rows of a list in which a dead row was met gives 0.96.
- A segment probes for twice the results that it has contributed, not for all. On these rows the calibration is 3% for a top 10 and 23% for a top 100.
- What remains is the scan of the query's own topic, about 2.5% of the rows at memory speed, and ranking 7,600 lists. Fewer, larger segments would reduce the second.

Trading recall for time failed. 2 million clustered rows in 16 segments, 400 queries/s, on a busy machine, one run each:

| Probe of a segment | Recall@10 | CPU ms |
|---|---|---|
| As calibrated for a top 10 | 0.998 | 1.15, 1.16 |
| Extrapolated to its share of the result, from one list | 0.993 | 1.11 |
| Also half the margin | 0.964 | 1.10 |
| No margin | 0.907 | 1.10 |

A third of the time is outside the probes. The rest is mostly the first touch of each segment's centroids and lists.

## Not done

A filtered probe tests each row's bit through the position map: 5% allowed costs 1.1 ms against 0.2 ms unfiltered.
