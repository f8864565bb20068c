# When to merge a partition into one segment

## Problem

A bulk load leaves up to 43 segments in a partition, and their merge waited 3 hours whatever its size. In a prototype on 1.77 million real embeddings, one segment
instead of 14 saved 42% of a search's CPU time. The plan was therefore to keep every partition at one large segment and at most two newer ones.

## What segments cost a search

`go test ./internal/engine/index -run '^$' -bench SegmentLayouts -benchtime 300x -count 3 -index.rows 1000000` searches the same rows in four layouts, alternately.
The table has the median CPU time per top 10, for the index alone. The machine was busy, and times drifted by half between runs, so compare only within a row.

| Vectors and filter | After a load: 11 segments | One segment | Tiered: 93% in one, 6 newer | Three: 93% in one, 2 newer |
|---|---|---|---|---|
| Uniform | 15.4 ms | 15.5 | 16.5 | 16.1 |
| Clustered | 7.1 ms | **5.3** | 5.8 | 5.6 |
| Weakly clustered | 10.4 ms | 10.0 | 9.6 | 10.4 |
| Uniform, about 100 allowed rows | 25 us | 15 | 19 | 14 |
| Clustered, about 100 allowed rows | 31 us | 22 | 27 | 21 |

The gain comes from having most rows in one segment. The number of small segments beside it changes an unfiltered search by less than the noise, and a filtered one by 5 us per partition.

## What merges write

`go test ./internal/state/shard -run '^$' -bench OverwritesAfterLoad -benchtime 1x` plans overwrites of 20 million rows in 8 partitions, with simulated sizes and instant jobs.
Each cell has the write amplification and the mean number of indexed segments per partition. At 13 rows/s the purge of dead rows dominates.

| Policy | 13 rows/s | 200 | 1,600 | 4,500 | Minutes from the load to one segment |
|---|---|---|---|---|---|
| Tiered; the whole partition after 3 hours | 27.4; 7.1 | 5.3; 8.3 | 3.7; 9.4 | 3.6; 8.1 | 170 |
| At most three segments, each rewritten when the newer ones have a quarter of its size | 36.3; 2.9 | 13.5; 2.8 | 12.6; 2.8 | 10.7; 2.7 | 5 |
| The same at an eighth | 36.3; 2.8 | 16.3; 2.6 | 15.0; 2.6 | 14.3; 2.5 | 5 |
| At a quarter, delayed by a minute per 256 MiB | 36.2; 2.9 | 12.6; 2.9 | 8.0; 4.8 | 4.0; 7.1 | 11 |
| Per 64 MiB | 36.2; 2.9 | 10.6; 3.8 | 3.9; 9.1 | 3.6; 8.1 | 73 |
| Per 64 MiB, at a half | 40.2; 2.9 | 15.3; 3.7 | 4.1; 8.2 | 3.6; 8.1 | 73 |
| Per 16 MiB, at a quarter | 36.2; 2.9 | 6.9; 6.2 | 3.7; 9.4 | 3.6; 8.1 | 170 |
| **Tiered; the whole partition after a minute per 64 MiB** | 27.4; 7.1 | 5.3; 8.3 | 3.7; 9.4 | 3.6; 8.1 | 72 |

## Decision

Only the delay changed. The guess that three segments are worth their merges was wrong: they write 1.3 to 3.4 times as much, and merges have already saturated
the object store with 300 large collections. The commit "Consolidate each partition into at most three indexed segments" has that policy, with the delay per 64 MiB.

| Load | Minutes to one segment, before; after | Write amplification after 4 hours, before; after |
|---|---|---|
| 3.2 million rows at 30,000/s | 179; 12 | 3.00; 2.99 |
| 20 million | 170; 72 | 3.00; 3.00 |
| 50 million | 162; 33 | 3.92; 3.92 |
| 20 million at 4,000/s | 130; 32 | 4.41; 4.41 |
| 20 million at 1,000/s | Neither within 4 hours: 5; 7 segments | 4.27; 4.13 |

The merge has the same inputs as before, so a compactor needs no more memory, and a bulk load writes the same bytes while it runs. Only the leader's answer to a poll depends on
the due time, so the change needs no cluster version.

Not measured: these layouts through HTTP or with real embeddings, and query latency and compactor memory during the merge. Once codes are read from disk, each segment costs reads, so compare the policies again then.
