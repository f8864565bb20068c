# Copy, then verify: one reader for stored values

## Problem

Under mixed traffic on 3.6 million rows, `VerifyUsedBlocksWithMeter` took 47% of the query nodes' CPU time.

Values were slices of a mapped file, which can change at any time. [A21](../bugs/a21-damage-after-verification.md), [A35](../bugs/a35-compaction-copies-damaged-cache.md) and
[A36](../bugs/a36-damage-between-verification-and-use.md) each added a verification around those slices. In the end a read of 8 bytes verified 16 KiB before its use and again after it.
Accesses did not identify their reader, so each read also verified the blocks of all concurrent ones: **the cost per query grew with the number of queries in flight.**

The slices also had to stay fetched. So there were separate paths for a full disk cache, for aliased and deferred values, and for the small values, text and vectors that a streamed compaction inherits.

## Decision

No slice of a mapped file leaves package `segment`. A read copies its bytes and verifies the copy, so there is no time between verification and use, and nothing to track.
That also ends A36's remaining case, bytes that are wrong only during their use.

| Part | Design |
|---|---|
| `segment.Reader` | Locates a batch of values, and reads them in windows: 96 KiB from the cache, or 8 MiB if it must wait for the store. It fetches, downloads past a full cache, requests pages together, and replaces a damaged block |
| `table.rowReader` | Adds memtables, deferred values and patches. Results, filters, key columns and compactions have one loop each |
| Inherited values | Copied, or a reference to a segment's row. A compaction defers all values of a file, and reads them in the order of its output |
| Lookups | IDs, the ID index and postings are verified whole when they are fetched. That pass derives a checksum per 256 bytes, in every format: 2 to 3 bytes of heap per row |
| Filters | Terms that read the same column share one pass, because a pass is now a copy |
| Codes beyond the memory budget | Still scanned in place. A search verifies the ranges that it has read, afterwards, instead of all codes twice. A36's case remains for them |

A part of a block or chunk is verified without copying the rest: the CRC runs over the file before it, the copy, and the file after it.

## Options for the checksums of values

| Option | Verified for a vector of 1,536 bytes | Stored bytes per row of 2.3 KB | Assessment |
|---|---|---|---|
| Blocks of 16 KiB | 18 KB | 0.6 | Remains for format 1, for segments under 4,096 rows and for long runs |
| A section with a checksum per 256 bytes | 1.8 KB | 36 | Built in `e4d2961`, and replaced in `e5507fa` |
| **A checksum after each value** | 1.5 KB | 12 | Chosen |
| Derived chunk checksums for every block that is read | 1.8 KB; 18 KB the first time | 0, but 36 of heap | Not built. In a large collection most reads are first reads |

The second and third were equally fast, but that benchmark leaves the section in the page cache. At the target of 64 bytes of RAM per row it would not stay there,
and each value would take two disk reads. That was reasoned, not measured. A value's checksum starts from its position and a salt of its segment, so an intact value in the wrong place fails.

## Results

`BenchmarkMappedReads`: 200,000 rows with documents of 4 KB. CPU time, three alternated runs on 4 cores of a heavily loaded machine. The middle column is the reader's gain by itself.

| Operation | Before | Reader, format 1 | Reader, format 2 |
|---|---|---|---|
| Search of one user's rows, 64 at once, µs | 1,860 to 2,109 | 293 to 366 | **141 to 191** |
| The same, alone | 398 to 528 | 271 to 326 | 94 to 142 |
| Unfiltered search | 3,134 to 3,569 | 2,264 to 2,686 | 1,750 to 2,012 |
| Get by ID | 40 to 54 | 17 to 19 | 11 to 12 |
| Get of 100 rows at an offset | 437 to 755 | 421 to 478 | 346 to 371 |
| Fold of 4 overwrites | 127 to 141 | 39 to 58 | 33 to 47 |
| Count with a text filter, ms | 251 to 348 | 192 to 224 | 207 to 218 |
| Load | 64 to 77 | 44 to 54 | 51 to 65 |
| Flush of 20,000 inserts | 213 to 214 | 141 to 146 | 125 to 201 |
| Flush of 20,000 overwrites | 258 to 360 | 376 to 420 | 351 to 452 |
| Merge | 1,506 to 1,661 | 1,222 to 1,577 | 1,071 to 1,395 |

`BenchmarkPartitions/paged_out_three_terms` with 600,000 rows, three consecutive runs each:

| Per query | Before | Checksum section | Checksum per value |
|---|---|---|---|
| Pages read from the disk | 151 to 152 | 51 | 50 |
| CPU ms | 8.6 to 9.4 | 2.2 to 2.7 | 2.3 to 2.6 |
| p99 ms | 41 to 54 | 5.5 to 6.7 | 6.0 to 9.3 |

Through HTTP, with up to 40,000 rows, documents of 4 KB, text filters, overwrites and 16 readers, the CRC kernel fell from 27% of a query node's samples to 7%, and copies rose from 2% to 11%.
That is one profile each, against `52382ff`. The mix on 3.6 million rows was not run again.

## Costs and wrong guesses

- A flush of overwrites is slower, because it merges inherited metadata in each of three passes. A binary search for each deferred value took 14% of it, and became an array after these runs.
- A get of 100 rows from a small table takes 26 to 28 µs instead of 21 to 24. Its searches and overwrites did not change measurably.
- A vector above 1,024 dimensions that an update inherits has no codes in the memtable. Until the next flush, a search scans its segment a second time for such rows.
- A flush beyond the disk cache (E16) first took 430 MiB instead of 245. Smaller windows gained only 35 MiB. The cause was garbage: the cache allocated a second buffer for each download.
  Without it the flush takes 252 MiB.
- Deferring all metadata from 1 KiB would have been simpler. But an upsert that repeats 3 KB of metadata would then have no key column cells, and every filter would parse it.
