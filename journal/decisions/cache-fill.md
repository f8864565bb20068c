# Filling and cleaning the disk cache

## Problem

The first fill scanned every manifest every ten minutes, and fetched one segment per GET at 200 per second. With 3 million
collections on one machine, two otherwise idle query nodes each used 37% to 49% of a core and the object store 43% to 52%,
and a full pass would have taken two hours. A node that owns 150,000 collections needed 12 minutes for one segment each,
and up to ten more to notice a new one. Nothing told the cache that a segment had been merged, so its log of ranges kept
dead bytes and evicted live ones, and deleted data stayed for 24 hours of its own.

## How a node learns of changes

| Option | Result |
|---|---|
| Scan periodically | The first version. Its cost follows the collections, and its delay is the period. |
| The compactor notifies the owner | Not built. A lost message leaves deleted data on a disk for good, so it needs the scan as well. |
| List a shard's blobs since a cursor | Not built. It gives additions cheaply, but not which segments of an old pack have died. |
| A feed of added and removed segments and deleted blobs | Chosen. |

The feed's position is a byte count that every replica computes alike, so it survives a leader change. Only the count is
stored; the last 8 MiB of records are in memory. A reader that finds a gap scans that shard once and sweeps its cache, which
is also how a restarted node erases what was deleted while it was down. Every node reads every record and discards those of
other owners. Filtering on the log node would need the routing there; at hundreds of query nodes it may be worth it.

## One GET per node and pack

A node owns a random share of each pack. Reading across the gaps makes every node read the whole pack, and not doing so
costs one GET per segment. The compactor therefore orders a pack by owner. Three query nodes on separate machines followed a
load of `agents` at scale 0.05: one fetched 3.05 GB, about 22,000 collections, with 1,074 GETs, and kept up with the flushes.
After the node list changes, old packs are in the old order, and a moved segment costs about one GET.

## The cache's layout

Punching holes in the log of ranges would have left thousands of almost empty files, and needed a second garbage collector.
Each pack now has one sparse file with its ranges at their own positions. A dead range is a hole, a deleted pack is an unlinked
file, and the object store's rewrite policy bounds the number of files. A read opens the file, so no descriptors are held.
Eviction is CLOCK over ranges. The age limit is gone: it would have dropped live data that no change brings back.

## A cache that is barely larger than the data

At full load, query nodes fetched 510 MB/s throughout, and the guess was a cycle of evictions and fetches. `agents --scale 0.005 --rate 0.02` with
`--flush-age 15s` and disk caches of 1.2 times the initial data reproduced the volume: 1.8 times the ingested bytes. There was no cycle. The fill fetches what
compactors write, and they write each byte about twice. It also had the wrong priorities: above 90% it skipped even the merged segment of a collection in
use, and other nodes' copies counted towards that share.

One run each, of 150 s after 60 s, with a heap of about 800 MiB on each of two nodes. Compactors wrote more in the later two, which also had other commits.

| Fill | Compactors' PUTs, MB/s | Query nodes' GETs, MB/s | GETs per second | Queries that waited for the object store |
|---|---|---|---|---|
| Every new segment, up to 90% | 12.1 | 12.9 | 17 | 0.40% |
| Only once a collection leaves memory, and then with eviction | 15.9 | 15.5 | 31 | 0.15% |
| **The same, but an evicted collection waits for its merge** | 16.0 | 14.4 | 25 | 0.28% |

Three shorter alternating runs of the first two fills, with `--flush-age 5s`, were too uneven to rank them: 14.1, 2.1 and 14.1 MB/s with 0.7%, 0.1% and 0.7% cold
queries, against 7.4, 14.2 and 7.6 MB/s with 0.5%, 0.3% and 0.04%. Deferral sends more GETs here, because it breaks up the runs of a pack. At full load a pack has about one
collection per node, so there should be little to break up.

The volume has a floor: a burst on a collection that is not in memory rewrites it, and so costs one download, either before or after. Two ways below it were not built:

| Option | Why not |
|---|---|
| Write an evicted view to the disk | No manifest checksum would cover it, so it needs its own rules for deleted data and for a restore |
| Repeat the merge on the query node, and check it against the manifest's checksum | By estimate, a merge takes more CPU than the GET |

## Wrong guesses

- The first feed reader had 32 GETs of 4 MiB in flight and 128 MiB/s on any node. On 3-core machines with a slow network,
  warm queries then had a p99 of 400 to 440 ms while empty caches filled. With 8 MiB in flight, and a pause while queries have
  eight GETs running, the same phase had 58 to 93 ms. Those were single runs on shared machines, and the second also had the
  lower load limit of [cold-loads.md](cold-loads.md). The default rate now follows the cores.
- Every write made its owner load the collection, so an initial load was read back from the log whole. A write now costs
  one prefetch per 8 KiB, which caps that at 16 MiB/s per node. The gain was not timed alone.

## A server caches its own uploads

A server's compactor builds the segments that its query role then fetched, and that its next merge fetched again. It now
writes them to the shared cache during the upload. `up --servers 3 --flush-age 3s` ran `bench --route --scale 0.001 --large-scale 0 --rate 0.02`
for 50 s, three times with each binary, on a busy machine. The counts include the initial load; 950 to 954 MB were uploaded.

| | Downloaded, MB | Of that, the fill | GETs |
|---|---|---|---|
| Without | 702, 753, 700 | 425 to 426 | 3,202 to 3,405 |
| With | 41, 34, 105 | 4 to 56 | 449 to 737 |

The copy took 3.7% of a server's CPU in one profile; the fill that it replaces wrote to the cache too. The segments are stored before
the commit, so the feed's later removal cannot overtake them, and a failed job erases its own.

A standby fills nothing for small collections. That would download about what the fill did here, 45% of the uploaded bytes, and
double the disk. Busy collections are warm on the standby anyway, so it reads a shard's feed only while it has segments of it.

## Writeback beside the log

On a server the cache shares its disk with the log. It used to start the writeback of each write at once, so a pack queued whole
in front of the log's syncs. It now waits 10 s, and writes 512 KiB at a time. `BenchmarkLogSyncBesideCopies`, three alternating runs on
a disk that other work was using too, so the gain is within the noise:

| Writeback | Sync p99, ms | p99.9, ms |
|---|---|---|
| At once | 7.3, 9.8, 8.1 | 12.9, 19.8, 18.8 |
| In steps | 7.1, 8.7, 6.9 | 10.8, 17.4, 11.3 |
