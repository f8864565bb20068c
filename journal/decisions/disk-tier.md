# The disk tier: scan first, and refine afterwards

Figures are for 384 dimensions and a top 10.

## Problem

A large collection took 280 bytes of memory per row, 200 of them for 4-bit codes that the scan read as it went. Since the [margin of 3.5 deviations](../bugs/a39-low-recall-of-one-topic.md), those
reads were also the largest cost: 35% of the query nodes' CPU time in [`mixed`](../measurements/mixed-traffic.md), against 5% for the sign planes themselves. Neither planes nor lists shared passes.

## Decision

| Step | Reads | Threshold |
|---|---|---|
| With lists: the 4 to 16 nearest of each segment, then the best 72 of their rows | Memory, then one batch from the disk | 4-bit upper bounds |
| A shared pass over all sign blocks. Without lists, a second bit for the rows that pass | Memory | Also the coordinator's distance limit, and 1-bit or 2-bit upper bounds with a narrower margin |
| Refinement by ascending lower bound, in batches that grow fourfold | Disk | The k-th 4-bit estimate plus one deviation |
| Rerank, and both steps again up to the exact distance | Disk | Exact |

A row is still rejected only if its lower bound exceeds the exact distance of the last result: if a threshold turns out too low, the scan is repeated. Sign planes are no longer written or scanned.

| Choice | Alternative | Reason |
|---|---|---|
| Version 3 of the vector index | Typed sections 7 and 9 | The index already has a version, and its records were already last. A record has the checksum of a segment's value, so `segment.Reader` fetches, batches, verifies and repairs it |
| Second bits and radii derive from the 4-bit codes | Keep the old search for old segments | The 2-bit boundary 0.98 is three 4-bit steps, 1.006. Old segments get the smaller memory at once, and there is one search |
| The page cache, with `MADV_WILLNEED` | `O_DIRECT` with Linux AIO, and an own cache | No second cache or budget. Not built here; a prototype took 4 µs of CPU per read |
| Records of 204 bytes without padding | 20 per aligned page | 5% cross a page, and the two pages are one request |
| Opening still fetches the records into the disk cache | Fetch them on demand | A query would send a thousand GETs |
| Both maps between rows and positions, at 20 or 21 bits | The row in the record | Dead rows would then lower the threshold, and repeat the scan |
| A Bloom filter of IDs, built on opening | Section 8 | Opening verifies the ID index anyway. An overwrite whose pages are not cached waits for up to four page faults in turn |

## Margins for distinct rows

Near-duplicates share their errors, which is why the margin is 3.5. `Build` scans a segment without lists for rows with a cosine of 0.7 to any of 256 sampled rows. If there is none, the margins are narrower.
Groups that are under 1% of the rows, or that have one member per segment, can escape that test. 16,461 uniform rows of 256 dimensions, 20,000 queries, the same margin for both bits:

| Margin | Misses of a row exactly at the threshold | Recall | Queries that lost two rows |
|---|---|---|---|
| 2.5 | 0.88% | 0.9992 | 0 |
| 2.75 | 0.36% | 0.9997 | 0 |
| 3 | 0.13% | 0.9999 | 0 |
| 3.5 | 0.03% | 1.0000 | 0 |

2.75 for both was tried first, and lost a row in `TestDistanceLimitOmitsResultsAndTheirFetches`. The first bit, whose margin costs only memory reads, now has 3. The second, which decides the disk reads, has 2.5.

## Results

Old (`d32bbc6`) and new alternately, three runs each, on a busy Zen 5 VM. The gains of the single changes were not separated.

| Case | Old | New |
|---|---|---|
| `BenchmarkOpenLoop`, 6 million uniform rows at 200/s: CPU ms | 44.9 to 53.9 | **11.9 to 12.4** |
| The same: p50; p99 ms | 10 to 16; 23 to 44 | **26, worse**; 27 to 28 |
| One user's 3,000 of 1.2 million uniform rows: CPU ms | 0.54 to 0.69 | **1.02 to 1.09, worse** |
| The same, clustered | 0.88 to 1.13 | **1.31 to 1.61, worse** |
| Bytes per row there: uniform; clustered | 269; 287 | 123; 69 |

The median rose because a shared pass is due after 24 ms. A filtered query pays for 4 KiB pages and for a checksum per record. Ordering the rows by the filter key would remove the first, and is not built.
With an empty page cache, `MADV_WILLNEED` took 13 µs of CPU per page, and one query read 40,000 pages/s.
[The manual](../../docs/operations/large-collections.md#queries) has 20 million rows through HTTP. There the AVX2 scan alone takes 1.3 ms per million rows, so only a scan of fewer bits could reach the target.

With three query nodes, 1.2 million rows and 60 queries/s, `tools/large/failover.sh` had no failed query after the kill, and the slowest took 473 ms (one run).

## Wrong guesses

- **The second sign cannot come from the 4-bit code alone.** A component of -0 or nearly so has a negative sign bit and a positive nibble, which decodes to the outer negative level.
  It is now the sign bit XOR the outer level.
- 2.4% of the queries on real embeddings repeated their scan, at every margin of the upper bounds. They were copy lookups, which never fill their result and now skip that check.
- Testing a filter's bitmap for the row of each position took 7 ms per million rows with 5% allowed. Setting the bits of the allowed positions takes 3.6, with the scan. One run each, on a busy machine.
- Scanning one sign block per allowed row was expected to cost as much as reading its record. It took 1.9 to 2.3 ms for one user, against 0.7 to 0.9 before. It remains for records that are not resident, where it reads a tenth of the pages.
- The test for similar rows first used only the 1-bit estimate, which unrelated rows pass at 64 dimensions. A top 50 of 10 million such rows then took 70 ms instead of 15. Its hits are now checked with the 4-bit code, and four times as many
  rows may be pending. A top 50 of 4 million now takes 17.8 ms in the index alone, and took 12.6 to 13.7 with sign planes, for the same CPU time (three runs each).
- The calibration of lists ran 256 searches for a top 100, of which only the top 10 still decides anything. It was most of a small build.
