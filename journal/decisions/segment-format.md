# One segment format from 1 row to millions

## Problem

Most segments hold a few rows and share a pack with thousands of others. A few hold millions, exceed memory, and
are read through a cache over an object store with 25 ms to the first byte. A compactor that flushes 100,000
records must resolve them against all of those rows without downloading them.

## Decisions

These were chosen by reasoning. The rejected alternatives were not built.

**Optional sections, not two formats.** Postings appear from 1,024 rows and vector codes from 4,096. The
directory is uvarints, so a segment with one row and two tombstones is under 160 bytes.

**Checksums per 16 KiB block, in a trailer.** A checksum per section would make one rerank row cost the whole
vector column. The trailer's position follows from the length in the manifest, so no read is needed to find it,
and the writer never seeks.

**Rows in insertion order.** `get` then merges sorted runs, and a deep page is a binary search over insertion
offsets with population counts. The vector index keeps its own order.

**The ID index is a sorted array** of a 32-bit hash and a row number, with a bucket table built on opening
(under 1 byte per row). Unlike a stored hash table, it makes the join that computes shadowing sequential, and
gives the rows outside a hash range without reading an ID. A split therefore needs no rewrite to be readable.

**IDs are fetched whole on opening.** The first plan fetched an ID only after its hash matched. A flush with a
few percent of overwrites touches every 256 KiB block of that column anyway. With the column present, a lookup
cannot fail, which keeps the fold simple. The cost is about 56 bytes per older row for a compactor without a cache.

**Postings have fixed-width, lossy keys.** A term dictionary would sort strings, and store long unique values
twice. A 64-bit key sorts by radix, and serves equality and ranges from one array. XXH64 collisions can be
constructed, and integers above 2^53 share a float64, so the reader confirms the first row of a run against the
metadata. The writer flags a field in which a run holds different values, and then every row is confirmed.

## Measured

One million rows in four segments, on a shared machine, three runs:

| | Runs |
|---|---|
| Merge, with vector codes | 2.1, 2.7, 3.4 s |
| Flush of 100,000 inserts | 0.45, 0.44, 0.61 s |
| Flush of 50,000 overwrites | 0.34, 0.48, 0.61 s |
| Opening for search, with verification of codes and IDs | 43, 49, 46 ms |

In a profile of the flushes, building the vector index takes 35%, folding 33% (ID lookups are 14%), postings 12%
and the columns 10%.

## Open

Each flush opens the older segments again and recomputes their shadowing: 5% of that profile, and proportional
to the partition's size. A compactor could keep them open between jobs.
