# Filtering rows in memory

## Problem

60% of queries filter a small collection by a user ID. The table is usually not in the CPU cache, so the cost is
cache misses. Matching each row's encoded metadata took about 125 us per 1,000 rows, three times the search itself.

## Options

1. **Hash chains** (commit `69135d9`): one hash table from (key, value) to a linked list of rows. The cost follows
   the matches, but each is a dependent load, and ranges still read the metadata.
2. **A column per key** (commit `05f9186`, kept): 8 bytes per row and key, holding a hash of a string or an
   order-preserving number. Equality and ranges are the same branch-free interval test.

Row selection without the scan, on a shared machine. The first three rows are three alternating runs, and the
others single runs of the two commits:

| | Hash chains | Columns |
|---|---|---|
| 1,000 rows, 1 user of 4 | 22.8, 21.5, 5.0 us | 0.6, 0.7, 0.7 us |
| 1,000 rows, range | 134, 127, 124 us | 0.8, 0.8, 0.8 us |
| 4 rows, 1 user of 4 | 2.0, 1.6, 1.8 us | 2.2, 1.5, 1.7 us |
| 1 million rows with a tail of 50,000, range | 15.4 ms | 0.73 ms |
| The same, 1 user of 5,000 | **15 us** | 69 us |
| Heap per row at 100 rows | 2,222 B | 2,144 B |

This benchmark flatters both options: without the scan, more of what they read stays in the CPU cache.

Columns lose on a selective filter over a long tail, because they scan all of it. That is 2% of queries at most.
Unrolling the loop with subtract-and-carry later brought that case to 27 to 29 us, though on a quieter machine.

## Exactness

A first design stored numbers as float64 and strings in the 51 spare bits of a NaN. At 50,000 queries/s against
100 distinct values each, that allows a false match about once in 14 years. Dropping two bits of each number
instead leaves 63 bits for the hash. An inexact number is marked, and a tie on it is resolved from the metadata.
