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

## Wrong guesses

- **The second sign cannot come from the 4-bit code alone.** A component of -0 or nearly so has a negative sign bit and a positive nibble, which decodes to the outer negative level.
  It is now the sign bit XOR the outer level.
- 2.4% of the queries on real embeddings repeated their scan, at every margin of the upper bounds. They were copy lookups, which never fill their result and now skip that check.
- Testing a filter's bitmap for the row of each position took 7 ms per million rows with 5% allowed. Setting the bits of the allowed positions takes 3.6, with the scan. One run each, on a busy machine.
