# Partitioned queries and bulk loads

[The pool](large-collection-pool.md) has since replaced the coordinator, the second round and the owners that this page describes.

## Who reads the log

In the first version the coordinator's barrier returned only the head, and each partition that was behind sent its own. On a
collection that is being written that is nearly every partition: 100 queries on 8 partitions, each after a write, sent 900
barriers and paid two round trips to the log.

Now the coordinator's barrier also returns up to 128 KiB of new records, which it filters by hash range and sends with the
request. The same test sends 100 barriers. The manifest version travels too, because a partition that sends no barriers would
otherwise never learn of a compaction.

Above 128 KiB each partition reads its own range, so that the coordinator's network does not carry a bulk load twice. The log
leader then reads the tail once per partition. That cost is unmeasured beyond 4 partitions.

## Who coordinates

On the full cluster 86% of the queries on the two largest collections were refused. Each collection's owner made every call: for 50 million rows, 500 queries/s
times about 41 calls, on a 4-core node where a packet cost on the order of 100 us. That cause is by count; no profile confirmed it.

| Option | Why not, by count |
|---|---|
| Every node coordinates with its own barrier | Each reads the collection's whole write stream from the leader: 32 times 4 MB/s |
| The same without records | Every partition reads the log for nearly every query: up to 16,000 reads/s on one leader |
| A tree of relays | One more hop in each round |
| **The owner returns a plan, and the receiving node coordinates** | Chosen: as many hops as before, and one call per query on the owner |

Snapshots now reach a partition through many nodes, and in any order. One that lacks a snapshot would read the log, although most hold none of its
records. The plan therefore has, per partition, the offset since which the log had none, and the partition skips to it
(`TestPartitionsSkipSnapshotsWithoutTheirRecords`).

## One rerank

Each of 32 partitions reranked about 15 rows for its best 5: about 500 random reads per query, by count. Now a node searches its partitions as one table and returns
estimates. The coordinator reranks at most 29 for a top 10. With 12 query nodes on one machine and 100 queries/s beside writes, a query took 2.004 rounds and
19 calls, at a recall of 0.995. The price is more calls in the second round, because it has more rows than the result.

Three costs of a filtered query were proportional to the number of segments:

- A segment with at most 36 matches read all their float32 vectors. With 2,000 matches in 200 segments that is all of them. The matches of all segments now count.
- Each segment read one row's metadata, to confirm that its postings were not those of another value with the same hash. A search now confirms its results instead.
- The rerank read one segment after another. It now requests all blocks together.

These landed together, so none has a gain of its own on record. [Figures](../measurements/large-collection-baseline.md#queries).

## Owners

Independent rendezvous hashes would give some node more than an even share of one collection's partitions, and a query is as slow
as its busiest node. Each partition therefore takes its best node that is below an even share. The lower half of a split keeps its
parent's routing key, so it usually stays on the node whose disk holds the parent's segments.

## Deep pages

Asking every partition for `offset + limit` rows transfers all skipped rows once per partition. The coordinator instead searches for
the insertion offset at which the page starts, with counts. Over 50 million offsets that takes one probe if the matches are evenly
spread, and at most 52 if they are clustered, after one round for the total.

## Queries during a bulk load

`go test ./internal/query -run xxx -bench Bulk -benchtime 1000x` runs the log, a compactor and two query nodes in one process, with
in-memory transport and object store, 100 searches per second, and splits at 400,000 rows. The 30,000/s runs change its batch
interval and use 600 batches. The machine had 32 cores and a load average of 12 to 90 from other work, so **only the medians at
30,000/s are repeatable, and no change's own gain is established.**

| Version | Offered rows/s | p50 (ms) | p99 (ms) |
|---|---|---|---|
| First version, untouched heap | 130,000 (107,000 and 118,000 reached) | 233, 236 | 6,926, 3,318 |
| Read-ahead; heap touched beforehand; no log truncation | 130,000 | 4.6, 3.5 | 275, 301 |
| The same under more load, alternated with the next row | 130,000 | 53, 19, 11 | 2,909, 3,269, 2,139 |
| Catch-up rounds before a switch | 130,000 | 1,423, 11, 6.1 | 4,005, 1,838, 595 |
| Download before a switch (current) | 130,000 (73,000 reached in the last) | 14, 12, 2,190 | 3,261, 1,371, 7,000 |
| Current | 30,000 | 1.5, 1.5, 1.7, 1.4, 2.1, 1.3 | 229, 354, 137, 26, 1,865, 47 |

Traces of the slow barriers showed:

- A view folded about 130,000 to 250,000 rows per second on one core, so at 130,000/s an unpartitioned view has little slack.
  Reading and folding alternated; now the next page is read during the fold.
- The first version switched to new partitions once they reached the head of their first barrier. By then they were 470 ms
  behind, and queries waited up to 718 ms. The coordinator now repeats rounds until one is short.
- After a switch, searches were slow while the new partitions still downloaded their segments. The download now precedes the switch.
- A request that needed a manifest waited out the 2 s download of a background swap. It now ends that download.
- One fold after each swap stalled for 35 to 55 ms inside the table. That is not resolved here.

The first profile was 57% `memmove` and `memclr`, apparently first touches of memory in this virtual machine. Later runs touched
24 GiB of heap before starting, with a change to the benchmark that is not committed.

## A split during an object-store outage

`TestObjectStoreOutage` failed once with a 503 for a warm collection. The store had gone down during a split, the new partitions could not load, and the
owner switched to them anyway, as it does after a timeout. It now keeps the old partitions and repeats the load, up to the same limit of records.
`TestWarmQueriesContinueIfTheObjectStoreFailsDuringASplit` reproduces it. This change came after the last independent check.
