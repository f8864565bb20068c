# Exact BM25, and indexes for scanning filters

## Problem

Keyword scores must count every acknowledged write and no deleted row, at p99 10 ms on 1,000 rows and 50 ms on 10 million. Document filters, filters on a segment's 257th key, and orders by strings read a whole column.

## Inverted index

One layout serves memtables and segments, documents and sparse vectors: immutable blocks of up to 32,768 rows, with a hashed dictionary. A frequent term has a bitmap instead of a list.

- **Statistics are not maintained.** Each query intersects its terms with the live rows: at most 2,048 bit tests or 512 words per term and block. So the fold has no new work.
- **Scores are exact.** Terms are added by descending weight. Once the remaining ones cannot take a new row into the result, only earlier candidates are read (MaxScore).
- **Small parts are indexed by their first search.** For a merged segment of 2 million rows that would stall searches for about 10 s, so segments store the index from 2 MiB of documents.

At first, every collection paid for the index. Writing 100,000 rows of 384 dimensions and 305 bytes of English, in µs of CPU per row, alternately on reserved cores of a busy machine:

| | Without the sections | With index and signatures |
|---|---|---|
| uax29 for all text; a Go map | 5.3, 3.5, 4.3 | 13.5, 15.1, 14.9 |
| Split at spaces first; open addressing, probed in batches | 6.1, 5.8, 4.3 | 11.5, 10.1, 11.7 |

The two changes were not timed apart. The index takes about 150 bytes per row and the signatures 95, which adds 11% to such a segment.

## Only for collections that use it

The main job never searches text, and a full-size run filled the disks of the pool. `BenchmarkTextIndexCost`, three runs on one core of a busy machine, in µs per row:

| Rows | Flush without; with the index | Merge | Bytes per row |
|---|---|---|---|
| 1,000, which never had one | 1.4, 1.6, 1.8; 1.1, 1.5, 1.5 | 1.8, 1.8, 1.5; 1.2, 1.3, 1.3 | 1,981 |
| 20,000 | 8.7, 9.3, 7.7; 13.2, 16.0, 11.4 | 8.0, 8.5, 12.4; 11.0, 13.4, 22.8 | 2,611; 2,869 |
| 250,000 | 7.3, 10.1, 10.0; 13.5, 15.0, 14.4 | 8.9, 8.8, 8.8; 12.9, 13.1, 13.5 | 2,613; 2,861 |

So the index was a third of the CPU of large flushes and merges, and 9% of their bytes. Caches fill whole segments, so it was also 9% of the fills and of the disk.
The guess that it explained most of a row's 2.8 KB was wrong: the vector index and the covering index take twice as much.

| Option | Assessment |
|---|---|
| Never store it, and build it on query nodes | Not built. 250 bytes of memory per row, and 10 s of CPU after each merge of 2 million rows and after each failover |
| Store it, but do not fill caches with it | Not built. It saves no CPU of compactors and no stored byte |
| A setting of the collection | Not built. Chroma's clients enable the full-text index by default, so it would be on everywhere, or off where it is needed |
| **A replicated flag, which the first read that misses the index sets** | Unused, it costs one bit. The first use rewrites the collection, while query nodes answer from an index in memory |

The flag of a manifest entry says that it was written after the request, and not that it has an index. So the planner also rewrites the segments of earlier releases, and never one twice.
A document filter beside a selective condition, such as one user, reads few documents and requests nothing. H1's script still gives 1.2 and 2.1 ms, because the rewrite ends during its first round.

## Document signatures

Words cannot answer `$contains`, and trigram postings would be about as large as the documents. Each document has a Bloom filter of its 4-byte sequences instead, stored transposed.

The first guess, 1.5 bits per byte, was too small: most sequences of `INV-0012345` are in every document, so few bits select. It is now 2.5. A query also probed its nearest rows before it used the signatures.
Reversing that took one match among 100,000 documents of 1 KB from 39 to 7.5 ms, and a pattern from 99 to 25 ms, in one run on a busy machine. With both changes, an idle machine takes 2.0 to 2.1 ms and 2.9 to 3.5 ms.

## Strings and further fields

Postings hash strings. Sorting them in every compaction would cost all keys, so a query node sorts one key's when a request would scan it anyway. An ordered page of a million rows had taken 640 ms on busy cores, and takes 3 ms.

The fields beyond 256 share one list, keyed by a hash of name and value. That replaces the planned paged directory, and leaves only ranges on rare keys to a scan.

## One core or eight

10 million rows, with the method of [the route timings](../../docs/operations/route-timings.md#search-ordering-and-counts), in ms. The later runs also store the largest value of each sparse list, sort strings by a cached prefix, and have the wider signatures.

| Case | One core per request, three runs | Up to eight, two runs |
|---|---|---|
| BM25 of 12 words, p50; p99 | 37 to 54; 66 to 94 | 13 to 14; 23 to 25 |
| Sparse, p50; p99 | 22 to 36; 45 to 82 | 8.6 to 10; 15 to 20 |
| `$contains`, p50 | 48 to 128 | 8.2 to 13 |
| First order by strings | 8,000 to 11,300 | 1,200 to 1,400 |

The third run ended after its load, because a count got 429 for cold loads. Between the two sets, the dense search of the same data rose from 15 ms to 66 to 73 ms. The vector index changed its format meanwhile; the cause was not isolated.

PostgreSQL 15 with a GIN index and `ts_rank` answered 3 words on 1,000 rows in 1.4 ms, p99 3.1, in one run on another machine. Its run on a million rows exceeded the two minutes allowed for loading and 61 queries, so there is no comparison at that size.

On 16 cores and with 16 partitions, it later took about 1 s for any of 3 words in 10 million rows.

## Inputs that it was not tuned to

New cases on 4 million rows of 8 dimensions found three gaps. Old and new ran one after the other, once each, with 60 requests on a busy machine. The figures are the server's CPU ms per request.

| Change | Case | Before | After |
|---|---|---|---|
| Read a block's lengths once instead of per term; loops without calls | BM25 of 3; 12; 100 words | 14; 34; 182 | 13; 26; 106 |
| | 4 words such as `the`; a code with a common prefix | 50; 62 | 31; 37 |
| Sort many ties with a nested walk | Page by a key with 5 values, and then by time | 294 | 9.0 |
| Growing reads of postings | Page by time among the oldest half | 10.8 | 7.4 |
| Count the runs of postings | All rows in 5 groups | 786 | 9.0 |

What remains of BM25 is mostly cache misses and checksums of short reads. The bound of a term is always 2.2 times its weight. A stored maximum per list would prune more, and is not built.

Hybrid search ran its vector scan and BM25 one after the other, and now runs them at once. On that busy machine its median was 4.0 ms above the dense search's before, and 2.4 ms after, which is within the noise.
On 10 million rows of 384 dimensions and idle cores, dense search takes 20 ms, BM25 8 to 14 and hybrid 19 to 21. The earlier 73 ms were of 64 dimensions, and preceded changes to the vector scan, so they are not comparable.

A page of a million records of 10 million is within the limits, and still reaches its deadline. It was not profiled. Each segment's walk restarts with the threshold so far, so several million rows enter the page and leave it again.
