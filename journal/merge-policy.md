# When to merge

## Problem

A delta per flush is cheap to write, but a cold load needs a GET for each, and dead rows stay. Merging at every flush rewrites a
whole collection for a few records.

## Small collections

The simulation is that of [packs.md](packs.md), before its two improvements. The first policy merged after 5 idle minutes, times
1 + size / (4 x changes), up to 12. Each row changes one thing.

| Policy | Write amplification | Space amplification | Mean segments |
|---|---|---|---|
| First policy | 3.92 | 1.43 | 1.24 |
| Idle for 1 minute | 7.31 | 1.41 | 1.08 |
| Idle for 15 minutes | 2.70 | 1.61 | 1.53 |
| No multiplier | 4.53 | 1.42 | 1.19 |
| **Multiplier 1 + size / changes** | 3.38 | 1.38 | 1.42 |
| At most 4 segments, not 8 | 4.20 | 1.45 | 1.20 |
| At most 16 | 3.94 | 1.46 | 1.31 |
| Always rewrite above 8 segments, never concatenate | 3.92 | 1.43 | 1.24 |

The idle delay matters most, and the segment limit hardly at all. Fifteen minutes writes less, but keeps every collection's backlog above
zero for that long and stores more; the multiplier delays only the merges that gain little.

Concatenating deltas gains nothing on bursts. It stays for a collection that gets a few records at every flush:
`TestBusyCollectionHasFewSegmentsAndIsRarelyRewritten` flushes 2 records 300 times into 1,000 rows and sees one rewrite, where a
rewrite above 8 segments would make 37.

A first flush is written indexed, because with no older segment that reads nothing either. A collection that is written once is never merged.

## Large collections

`TestBulkLoadKeepsSegmentsAndRewritesBounded` plans a load of 20 million rows at 30,000/s with simulated sizes and instant jobs. It ends
with 16 partitions.

| A run merges at this multiple of its largest member | Write amplification | Most segments per partition |
|---|---|---|
| 3 | 6.47 | 7 |
| 4 | 5.64 | 10 |
| **6** | 5.12 | 13 |
| 10 | 4.54 | 18 |

By calculation the flush is 1.0 of that, and the splits at 2, 4, 8 and 16 million rows are 1.5. Each half of a split also reads the
whole parent segment. Flushes do not report how many rows they overwrite, so the row count that triggers a split counts an overwritten row once per segment
until a merge, and a collection under heavy overwrites can split early.
