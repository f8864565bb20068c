# A covering index instead of a row order

## Problem

One user has about 2,000 rows, scattered over all segments. Their 4-bit codes are 2,000 pages, and since [the disk tier](disk-tier.md) each costs a cache miss, a TLB miss and a checksum.
A collection that is not loaded first fetches about 390 bytes per row: 20 GB at 50 million rows.

## Options

| Option | For | Against |
|---|---|---|
| [Order all rows by the key](segment-format-2.md#row-order-5) | No second copy | Every cursor, tie and merge relies on insertion order. The first ordering reads its inputs at random, which a streamed merge cannot. A cold query still needs the column ends, and the ID indexes of newer segments |
| Order only the 4-bit codes | No second copy | 2.7 more bytes of memory per row, where real embeddings have 0.4 left. A list's codes are no longer adjacent, and scoring needs 1.5 MB of centroids per segment |
| **A second copy in the order of the key's postings** | The unfiltered search reads the same bytes as before. The section is optional. The postings already are its directory | 248 bytes per row, or about 10%. With lists, one more pass over the vectors |

Only the third was built. Its codes are relative to the segment's mean, not to a list's centroid, so they need only the quantizer. Each entry also has the row, half of the ID's hash, the insertion offset and the
positions of its values. Those 44 bytes save a cold query one round of requests.

A compactor sees no queries. "Most values" would prefer a session ID to a user ID, and "longest runs" a category, so the key's name decides first.

`BenchmarkPartitions` with 1.6 million uniform rows in 16 segments and 3,000 rows per user, alternately on a busy Zen 5 VM:

| CPU ms per query | Without the index | With it |
|---|---|---|
| One user | 1.8, 1.4, 1.6 | 1.1, 1.2, 1.2 |
| One user and two more terms | 1.3, 0.9, 1.1 | **1.6, 1.2, 1.4, worse** |
| One user, with an empty page cache | 50, 45, 57, and 3,149 pages | 4.7, 5.3, 6.7, and 330 pages |

These runs include the unnecessary [calls of `mincore`](scan-kernels.md#page-faults). Without those, one user took 1.3 to 1.6 ms without the index and 0.92 to 1.03 with it, and three terms 0.8 to 1.0 and 0.8 to 0.9.

The filtered p99 of 215 ms at 20 million rows was not reproduced. By the code, the first filter after a merge loaded the new segment's postings and ranks, and so did every concurrent one. A new segment now loads
those that are in use before it serves, and a field loads once. Two runs then had a p99 of 12 and 13 ms, but no run isolates that change. Their CPU time per query and write was 4.7 to 4.9 ms, against 4.0 in the earlier run. 17% of it was `mincore`.

## Collections that are not loaded

A lazily opened segment would have put a wait for the object store into every ID lookup. Instead, package `excerpt` copies the best rows of each segment into a small segment in memory, and loads an ordinary table from those.
Shadowing, the fold, the filter and the ranking are therefore the existing code.

| Round | Requests |
|---|---|
| 1 | Per segment: the trailer, the directory and the fences of the covering index and the ID index |
| 2 | Per segment: the value's entries |
| 3 | Per candidate: four values, and a range of each newer segment's ID index |
| 4 and 5 | Only for an ID that such a range has: its ends, and its values |

If the last result is farther than an unread candidate's lower bound, rounds 3 to 5 repeat.

## Wrong guesses

- Large segments without a covering index were first opened in the ordinary way. That took several more rounds, some of them one segment after another. They now get excerpts too, from their postings.
- The low half of a sort key was to tell a value's entries from its neighbours'. It is zero for every small integer. Results stayed right, but a search read three times the rows.
