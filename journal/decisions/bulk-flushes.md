# Draining a bulk load

## Problem

At 130,000 records/s a backlog limit of 250,000 allows a record about 1.5 s from append to commit. Reading, indexing and uploading
50,000 records takes most of that, so flushes must overlap. But a flush resolves its operations against everything before it,
including ranges that have not committed.

## Measurements

`logvec up --wal-bytes 1GiB --deletion-delay 2s`, and `logvec bench bulk --bulk-records 700000 --bulk-rate 0` with almost no other traffic:
three replicas, S3 latency, one partition. Runs alternated. The 32 cores were shared and had a load of 37 to 63, so compare only within a table.

The first version (commit 0fb2307) gave a later flush to any compactor, which read the earlier ranges from the log again and folded them.
That has positive feedback: the slower the flushes, the more of them overlap, and the more each one reads.

| | Records/s | Log read for 1.43 GB written | CPU of the leader | CPU of the compactors |
|---|---|---|---|---|
| Any compactor reads the earlier ranges | 86,689; 78,242; 96,777 | 3.7 to 3.8 GB | 15.7; 12.0; 14.1 s | 20.7; 18.4; 21.4 s |
| **The compactor that holds them** | 100,647; 138,937; 119,658 | 1.43 GB | 11.1; 9.9; 11.3 s | 13.8; 14.6; 14.6 s |

The second version has two changes, which were not timed separately. A poll names the ranges that the compactor has in memory, and only that
compactor is offered the next one; this explains the leader's gain. And the earlier ranges are reduced to the IDs that the flush names
before they are folded, which is nearly nothing in a load of new IDs. A delete by filter disables the reduction.

The price is that one collection's flushes use one compactor's cores while they overlap. Its merges still spread.

Whether overlap is needed at all, in a later and busier series:

| Parallel flushes | Records/s |
|---|---|
| 1 | 37,954; 43,397; 48,111 |
| **3** | 67,449; 51,644; 91,927 |

## Not built

- Flushing every large tail as a delta and indexing it later writes and reads each byte once more, and indexing is then the serial step.
  It remains the path of a throttled or failing collection.
- Building a flush as if no ID overlapped, and rebuilding on a conflict, fails for any load with overwrites of recent records.

## Toward 130,000 records/s

`tools/bulk/measure.sh` with 5 million records at no set rate for 30 s, on the quiet machine (AVX2 in this series). One run each unless two are given.

| Version | Data on | Records/s | Mean flush | Mean WAL sync |
|---|---|---|---|---|
| 94623bc | The disk | 71,966 | 1.48 s | 6.4 ms |
| ffb4f62 | The disk | 91,685; 96,614 | 0.93; 0.83 s | 6.3; 5.9 ms |
| ffb4f62 | tmpfs | 145,326 | 0.68 s | 0.4 ms |

In every run on the disk the rate fell to about 50,000/s after 15 s, or 20 GB, and write p99 rose to a second or more. Three WALs and the objects are 9.7 KB per record on one device.

These changes are in ffb4f62, beside those in [merge-policy.md](merge-policy.md) and [bulk-load-latency.md](../measurements/bulk-load-latency.md). **None was timed alone**; the shares are from profiles on a shared machine.

| Observation | Change |
|---|---|
| Each of 8 partitions parsed all records of a flush: 12% of the compactor's CPU. Each flush parsed its predecessors again: 10% | One pass records each ID's hash and position |
| A 2.7 MB request grew its parse buffers from nothing: 20% of the query node's CPU | Bodies of 1 to 8 MiB have their own pool, and so do large RPC write buffers |
| A follower's window was 2 MiB, one batch, so it received nothing while it synced | 6 MiB |
| A new ID is looked up in up to 40 segments, with two dependent cache misses each | The IDs of a group are tested against one segment at a time |
| A flush opened the newest segments only after it had read the log | Both run at once |
| Overlapping flushes shared the network and all finished late, though they commit in order | They read in order, and four overlap instead of three |

Later, a profile of a split's merge showed 14% in checksums, because each partition verified all inputs, and 11% in joining IDs over the whole hash range. Both now happen once.

A wrong guess: that the backlog limit bounds the rate. The loader also waits for three follow-up queries per ten batches, so the query latency of the
collection throttles it. On separate machines that settled at 25,000 records/s and a latency of 2 s, whatever the compactors did.

The final series, old and new alternately on the quiet machine (AVX2). The new version includes others' changes to small requests.

| Version | Data on | Records/s | Per compactor core | Mean flush |
|---|---|---|---|---|
| 94623bc | The disk | 83,291; 97,927; 79,944 | 35,400; 34,500; 37,200 | 1.27 to 1.42 s |
| b30c5d8 | The disk | 114,068; 82,347; 108,598 | 40,700; 32,500; 40,800 | 0.79 to 1.08 s |
| b30c5d8 | tmpfs | 160,391; 149,595; 164,590 | 38,300; 39,200; 37,500 | 0.65 to 0.66 s |

On the disk the median rose by 30%, but the ranges overlap, and two of the new runs had refusals while the disk was slow; the old runs had none. A run of 3 million rows
has a write amplification of 1.8 in both versions, so it does not show the merge policy's gain. The compactor's profile is now flat: uploads 9%, writing merge inputs to its cache 8%,
the k-means trial that uniform vectors always fail 7%, postings 7%, encoding 6%, checksums 5%, zeroing the log buffer 4%.

## The k-means trial

On the quiet machine the trial was 18 to 21% of the compactors' CPU in the first 30 s of a load of uniform vectors, and it always fails for them. The first idea was to
give up after one of its six iterations. The estimated share of probed rows does not allow that (50,000 rows, one run each):

| Vectors | After 1 iteration | After 6 |
|---|---|---|
| Uniform | 0.79 | 0.81 |
| 100 clusters, noise 3 times their spread | 0.74 | 0.45 |
| 1,000 clusters, noise equal to their spread | 0.58 | 0.09 |

So a compactor remembers the outcome per collection instead. After two results above 0.7 it runs one trial in 16, and any for a segment of more than twice the size.
If the vectors then become clustered, up to 15 segments are scanned whole until their next merge.

`BenchmarkBulkLoad` with 800,000 records, writers and log included, alternated on a shared machine: 9.3, 10.3 and 9.6 s of user CPU before (e1b1729), and
8.1, 8.4 and 8.2 s after (61f7008).

## After the move to cells: still below 130,000

`tools/bulk/measure.sh ./logvec --bulk-records 5000000 --bulk-rate 0 --bulk-query-rate 20 --duration 18s --warmup 1s --rate 0.001 --scale 0.0001`, alternated on the quiet machine.

| Version | Data on | Thousand records/s | Thousand per compactor core | Mean flush, s | Median query, ms | Write amplification |
|---|---|---|---|---|---|---|
| 49a45f1 | The disk | 93; 123; 120 | 45; 44; 43 | 0.96 to 1.34 | 156 to 260 | 1.0 to 1.2 |
| b9abd75 | The disk | 103; 101; 107 | 39; 39; 43 | 0.70 to 0.72 | 348 to 356 | 1.7 to 1.8 |
| 49a45f1 | tmpfs | 123; 132; 134 | 32; 39; 39 | 0.84 to 0.95 | 221 to 254 | 1.2 to 1.8 |
| b9abd75 | tmpfs | 110; 111; 111 | 41; 41; 40 | 0.68 to 0.71 | 350 to 373 | 1.7 to 1.8 |
| 49a45f1, second series | The disk | 100; 120; 130 | 44; 43; 42 | 0.89 to 1.14 | 148 to 223 | 1.0 to 1.9 |
| 86a640f, second series | The disk | 104; 111; 111 | 38; 42; 43 | 0.72 to 0.76 | 248 to 305 | 1.7 |

Flushes became faster, and a compactor's peak memory fell from about 4 GiB to 1.2, but **the rate fell**. The wrong guess was that flushes set it. The 16 writers wait for three
queries per ten requests, which allows 16 / (0.024 + 0.3 × 0.35) = 124 requests per second, as measured. So the limit is how fast the collection's view follows the log.
b9abd75 striped that view's reads. 86a640f does not, among other changes, and the rest of its queries' slowdown was not found. A write amplification near 1
means that the split's merge had not finished, so those runs did less work per record.

## The slow queries were dropped pushes

A node's buffer of pushed batches held 192 MiB for 3 s, and refused new batches when full, which is from 33,000 records/s on. A partition waited 150 ms for each of them. The buffer now evicts the oldest.
With that, [staging](../measurements/bulk-load-links.md#staging-replaces-the-relays), the early split and a reused log buffer, none of them timed alone, the command above gave:

| Alternated, on the disk | Thousand records/s | Thousand per compactor core | Median query, ms |
|---|---|---|---|
| 49d61fa | 85; 110; 109 | 30; 44; 40 | 261 to 352 |
| 962d7c3 | 127; 129; 165 | 34; 35; 35 | 15 to 19 |
| 962d7c3, second series | 108; 132; 171 | 30; 38; 34 | 15 to 17 |
| 1fdd932, second series | 124; 137; 126 | 36; 38; not recorded | 16 in the second run |

Most runs carried 160,000 to 190,000/s for 10 s, and then write p99 rose to about a second, presumably from the disk. The compactor's profile is flat, and its rate per core did not improve:
the k-means trials of the first merges take 10%, and checksums, uploads and the cache 5 to 7% each.

Two faults came with this:

- **The reused buffer corrupted flushes.** A flush that overwrote a whole earlier batch kept a reference to that batch, whose buffer the next flush reused. A review found it (d5f18d1).
- **A query node crashed in three of these nine runs.** A fold's pooled meter served as the context of its fetches, and a request that outlived the fold read it after the reset (7bb9b55).
  The race detector did not show it. The runs were not repeated after the fix.
