# The order of filter terms

The machines and the method are those of [scan-scheduler.md](scan-scheduler.md).

## Problem

Terms ran in a fixed order of kinds, and each made a bitmap of its postings. A two-sided range, or a broad first term, therefore
cost in proportion to the collection. A broad later term read the metadata of every candidate, which is one disk read each. An `$and`
of 4,000 `$ne` kept one bitmap per term: 71 MB for 140,000 rows.

## Options for testing a candidate against a broad term

| Option | Result |
|---|---|
| Search the term's sorted rows | 3.1 to 1.55 ms in a prototype. The rows of a range are not sorted, so it covers only equality. Kept for array elements |
| A stored column of values | Not built: 8 bytes per row and key, and a new format |
| **16-bit ranks of each row's posting, built in memory on first use** | One read per candidate for equality and ranges; SIMD makes a bitmap of a broad range from them |

Each segment first locates all terms in its postings, which gives their exact counts, intersects ranges of one key, and sorts.
A heap index of about one entry per 32 postings finds a frequent value without reading the file. Numbers below 2^53 no longer
need a confirming read of the metadata.

| CPU ms per query | Before | After |
|---|---|---|
| Quiet: one user, 3,000 rows | 0.84 to 0.98 | 0.79 to 0.82 |
| Quiet: two-sided range, 3,000 rows | 4.5 to 5.8 | 0.92 to 0.96 |
| Quiet: category, range and user | 1.36 to 1.59 | 0.60 to 0.66 |
| Quiet: a range of half the rows, 100/s | 10.5 to 11.0 | **11.2 to 12.3, worse**, as is the unfiltered scan there |
| Busy, one run: the three terms with values paged out, 100/s | 18.6 (p99 5.8 s) | 2.6 (p99 4.8 ms) |
| Busy, one run: 400 segments, as 50 million rows have; user, range, three terms | 4.8, 10.0, 5.4 | 3.9, 4.6, 4.7 |
| Busy, two runs: two terms on a memtable of 1,000 rows, us (SIMD scan of its key columns) | 2.5 to 3.0 | 1.7 |
| The same on 100 rows | 1.2 to 2.4 | 1.6 to 3.3 |

With 400 segments the time is cache and TLB misses, about 10 us per segment. Failed: prefetching the next segment's inputs, the
postings of a lookup and the result rows (3.2 to 4.1 ms before, 3.4 to 3.7 after). The prefetch instructions took the time instead.
