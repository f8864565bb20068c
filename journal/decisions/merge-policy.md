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

### An hour for every small collection

In a cell every written byte also crosses the server's link: a step sends about 18 KB, plus 7 KB times the write amplification. With 3 million
collections most bursts more than double their collection, so the multiplier was 1, and each burst was written again five minutes later. The
same simulation with `-agents-duration 80m`:

| Idle merge after | Pack rewrite | Write amplification | Space amplification | Mean segments |
|---|---|---|---|---|
| 5 minutes times 1 + size / changes | Half live: 20 minutes | 2.83 | 1.40 | 1.44 |
| That times 24 / deltas, up to an hour | The same | 2.66 | 1.43 | 1.91 |
| The same | Half live: 70 minutes; a quarter: 20 | 2.28 | 1.67 | 2.03 |
| The same | Half: 70; an eighth: 20 | 2.18 | 1.81 | 2.07 |
| An hour | Half: 70; a third: 20 | 2.35 | 1.65 | 2.33 |
| **An hour** | **Half: 70; a quarter: 20** | 2.25 | 1.77 | 2.38 |

A later merge alone gains little, because pack rewrites then copy the waiting deltas. The fixed hour was chosen because it needs no formula.
The code waits 75 minutes instead of 70, which keeps the earlier 20 flush ages for short flush ages.

### Rare writes

The fixed hour rewrote a whole collection after every write that came more than an hour after the last. `TestSparseWritesAmplification` overwrites 4 of 500 rows at a mean interval of 2 hours, in 300 collections and 48 hours of virtual time, with one run each:

| Idle merge | Write amplification | Mean segments | GETs of compaction per write |
|---|---|---|---|
| After any change | 79.2 | 1.7 | 1.55 |
| **After changes of a quarter of the bytes or rows** | 16.9 | 3.1 | 1.41 |

The purge alone needs about 14. The cost is 1.4 more GETs in a cold load's one round, and dead rows that stay until the purge. A delete by filter counts as one record, so its rows stay that long too, unless the tenant's quota requests a purge.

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

## Writing each row of a load twice

The policy above wrote each row 5.1 times, and query nodes downloaded every copy. By calculation: the flush 1.0, two or three tiers, the four splits
1.5, and the merge of a whole partition every five flush ages. The same simulation, now with one flush output per partition:

| Policy, 20 million rows at 30,000/s | Write amplification | Most segments per partition | Partitions |
|---|---|---|---|
| The first policy | 5.12 | 13 | 16 |
| **Split once into 8; merge once in 20 flushes; segments of 100,000 rows are final** | 1.98 | 30 | 8 |
| The same, merging once in 6 flushes | 2.88 | 20 | 8 |
| Once in 10 | 2.77 | 19 | 8 |
| Once in 40 | 1.96 | 31 | 8 |
| No final segments | 2.73 | 26 | 8 |
| Split into 2, then quadruple | 2.37 | 26 | 8 |
| Split into 4, then quadruple | 2.76 | 27 | 16 |
| Split into 16 | 2.72 | 26 | 16 |

With fewer flushes per merge, or more partitions, the first merge's output is below 100,000 rows and is merged again. Loads of 5, 10 and 50 million
rows give 1.92, 1.96 and 2.91; the last splits from 8 to 32 partitions at 32 million rows.

All partitions used to reach their merges in the same flush. Their intervals are now offset by the partition's prefix, so one merge of 290 MB follows
every 2.5 flushes. That paces merges and downloads by the load itself, without a rate estimate or any state.

The costs: a loaded collection of 1.25 to 8 million rows has 8 partitions instead of 1 to 4; a search visits two to three times as many segments; a partition
can reach 4 million rows; and the merge of a whole partition is postponed by 3 hours, not avoided.

Not built:

- **Merges that keep float vectors and documents in place.** They would write 0.15 instead of 1.0 of a row, but a segment would refer to many blobs, and
  deletion, backup, the disk cache and the purge of dead rows all follow one blob per segment. A split would still copy everything.
- **Splitting at 250,000 rows.** It would take a load off its single owner sooner. Partitions cannot join, so every backfill of that size would keep 8.
