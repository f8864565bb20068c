# Query latency during a bulk load, and at 20 million rows

Three kinds of machine were used. **Quiet**: a 32-vCPU AMD EPYC VM that ran nothing else, with all nodes on one disk.
**Separate**: VMs of 1 to 8 cores, whose network is a tunnel. One pair of them transferred 40 to 70 MB/s across zones and 100 to
240 MB/s within one, and other load slowed both at times. 30,000 records/s are 60 MB/s per follower, so there the network was the limit.
**Small**: one 8-core VM. Changes landed in groups, so **most have no gain of their own on record.**

## Problem

Under a bulk load the collection's query p99 was seconds, and the first guess was the busy development machine. It was not:

| Quiet, 30,000 records/s for 90 s, alternated | Query p99 on the collection, ms | Worst 5 s, ms | Cores of the query nodes |
|---|---|---|---|
| Commit 2118dc2 | 573, 291, 301 | 757, 434, 469 | 4.1, 3.0, 3.0 |
| Commit 4a9b111: changes 1 to 9, and others' work on small requests | 32, 28, 36 | 88, 54, 67 | 2.3, 2.1, 2.3 |

## Causes and changes

| # | Observation | Change |
|---|---|---|
| 1 | The slow intervals were those of merges. A view swapped after 2 s whether or not the merged segment had arrived, and each rerank then read the object store. | The view keeps the inputs until the output is on its disk, and takes new flushes meanwhile. Any gapless chain of segments gives the same rows. |
| 2 | A split sent new owners to download 4.6 GB within 15 s. | The halves open on the parent's owner first and move later. Placement is hierarchical, so with 4 nodes nothing moves after 4 partitions. |
| 3 | By reading the code: opening a segment verified it on 32 goroutines, and the last query of a replaced one unmapped it. | One goroutine verifies and yields; a background goroutine unmaps in steps. |
| 4 | For 26 MB/s of writes the leader sent 130 MB/s: two followers, the compactor, the owner and its standby. It also read each batch once per partition. | No standby above 4,000 records/s. Partitions share one read. |
| 5 | Each 4 MiB page of the tail waited for a quorum round, which queues behind 2 MB appends. Views fell 3 to 8 s behind. | Only the coordinator's first read is a barrier. Other pages are committed data, and are read again with a quorum if the leader is stale. |
| 6 | Under overload, hedges loaded partitions on every node, and those downloads made more queries slow. From 270 s on almost no query was answered. | A hedge loads no large segment and starts no second scatter. |
| 7 | Flushes waited behind the reads of merges. | A merge has 4 ranges in flight instead of 32, and a compactor with one kind of job yields the other for 50 ms. |
| 8 | Every flush reopened all older segments and joined them with each other, so its cost followed the collection's size. | Compactors keep them open, and a lookup stops at the newest segment that names the ID. |
| 9 | Replaced segments stayed in the page cache and were written to the disk. Live recall sampling read a whole partition. | They are unlinked at once. A sample has at most 262,144 rows. |

- Changes 1, 2, 4 and the first half of 3, with others' commits in between, quiet, unthrottled: 79,800, 87,700 and 91,400 records/s against 57,000, 61,000 and 75,900.
- Change 8, deployed in the middle of a load at 15 million rows on separate machines: the backlog went from 110,000 to 250,000 with
  refusals in half of the intervals to 78,000 to 154,000 with none, for the 35 s before that run ended. Refusals returned with the next split.

## What still fails

**Separate machines never held 30,000 records/s.** The first version reached 11,000/s with 2-core log nodes. With changes 1 to 7 and all nodes in one zone it
was 20,000/s, with 15% of the batches refused, a query p99 of 4 s, and the other tenants at hundreds of milliseconds.

**The split at 16 million rows made queries time out for 30 s.** The four query nodes had 22 GiB of disk cache for 9 GB of rows each, the
downloads were behind, and the shared segments were charged to memory once per half, which evicted views. They are now charged once, and the
coordinator waits for up to 2 minutes instead of 20 s. That split was not repeated. Restarting the query nodes in the middle of that load made queries
time out for minutes: failovers left extra partitions on nodes without room for them, and nothing releases those before eviction.

**On one disk, writes stall after the split.** In all six quiet runs write p99 rose to seconds while the merges ran, with I/O pressure at 36 to 51%.
The current version then refused 3 to 12% of the bulk batches and 0.5 to 2% of the other writes, in the last 10 s. The backlog was under 100,000, so the cause is
probably the shared disk delaying the log. That was not confirmed.

## 23 million rows on 12 query cores

Each node had 13 GB of segments and 10 GB of page cache. 100 queries/s overloaded them: each read 50 to 100 MB/s from its disk, and half of the
CPU went to loading and verifying blocks. Sixteen partitions each reranked for 10 results and read their documents, about 1,000 blocks per query by count.

| Change, in order | Answered per second |
|---|---|
| | 46 of 100; 29 of 400 |
| Partitions return 5 rows without fields; a second round gets the 10 that remain | 180 of 200, at a p50 of 1.1 s; 165 of 400; unfiltered 44 of 400 |
| A hedge is refused without a barrier: 299 of them had queued for barriers on one node, and filled its gate | All of 100, at a p50 of 104 ms and a p99 of 455 ms; 105 of 400 |
| A partition's call bypasses the gate, whose refusal wasted the other 15 partitions' work | Not measured |

Each run lasted under 30 s and followed a restart, so blocks were still being verified for the first time. Not built: one search over all
partitions of a node with a shared threshold, and locking the codes in memory, which the rerank's reads can evict from the page cache.

## Text conditions

Timing every route on a million rows showed one outlier: `where_document` without another condition read every document, in 110 to 310 ms against
3 to 63 ms for the rest. A request with a limit now tests the earliest or nearest rows first, and reads all documents only if too few match.
An index of trigrams would also serve rare strings, at the cost of a new section in every segment; it is not built.

## Second round: the leader's network

Separate machines: 3 log nodes of 6 cores, 4 query nodes and 2 compactors of 4, and 4 object stores of 2. Between two VMs one TCP connection carried 67 to 200 MB/s,
and on one pair four connections carried 171 where one carried 93. A node sent at most about 250 MB/s. Some VMs lost one to three cores to other
guests for minutes; a run in which that hit the leader is left out. One run per row, with 30,000 records/s offered and the [new merge policy](../decisions/merge-policy.md).

| Version | Leader sends | Its mean barrier | Records/s | Query p99 of other tenants | Of the collection, once spread |
|---|---|---|---|---|---|
| Everything from the leader, one Raft connection | 230 MB/s | 27 to 30 ms | 21,500 | 130 to 280 ms | Not reached in 100 s |
| Followers serve records; large appends have their own connection | 150 MB/s | 5 ms | 30,000; 43,000 while catching up | 41 to 180 ms outside the start and the split | 180 to 480 ms |
| With the changes below | 127 to 163 MB/s | 4 to 6 ms | 29,000 | Mostly 35 to 90 ms | 120 to 420 ms |

One follower served most reads. The other stayed gigabytes behind, presumably because its link was slower than the load.

| Observation | Change |
|---|---|
| Query nodes downloaded 35 GB for 8 GB of rows. Hedges kept second views following the load | A hedge is refused by a view that is 8,192 records behind |
| After a split, each new owner downloaded all 2.9 GB of shared segments, and queries failed for about 30 s | Partitions move, and the background fill fetches, only after the split's merges. The unpartitioned view serves until then, and replays up to 262,144 records instead of giving up at 32,768. The next run had no failed query at its split |
| Eight partitions on one node exceeded the tenant's share of loads, and the coordinator switched to them unloaded | It retries |
| A merge's download used 16 connections, beside one for the log | Two |
| With 16 writers at the backlog limit, 12 would be refused | 32 wait |

**The second Raft connection caused a stall.** At 12 million rows the shard's leadership changed, and its writes stopped for 35 s. A leader probes a lagging follower with
one append, and the library repeats the probe after each heartbeat response. On one connection the heartbeat queued behind the probe, which limited the repetitions. On two,
every barrier added 2 MB. The logs of that run were not kept, so this cause is inferred; in virtual time it delays a write by 3.7 s to beyond its deadline, against 0.3 to 0.4 s with
at most one copy per 300 ms (`TestBarriersDoNotMakeTheLeaderRepeatLargeAppends`).

**Still missed there:** until the partitions are spread, one node receives the whole log from one peer at about 50 MB/s, and the collection's p99 is 2 to 3 s. Not built: reading one view's log
over several connections, and having gateways push committed batches to the owners.

## Stalls of 90 ms on loopback

On the quiet machine the collection's p99 was then 80 ms, worse than before. The first guesses were an object read during a swap, and a follower that lacked the commit index.
Timers around each step showed neither: about once a second, a 2 MB reply spent 80 to 90 ms in TCP. The connections had spurious retransmissions, a
congestion window of 16 segments under BBR, and acknowledgements 40 ms after the last segment. The shared connection had presumably hidden this, because other requests carried the acknowledgements.

| 5,000 replies of 1.9 MB over loopback, both variants at once | Replies above 38 ms |
|---|---|
| Plain reads | 20, of 88 to 95 ms |
| **`TCP_QUICKACK` when the reader empties the socket after 16 KiB or more** | 0 |

With that change, three runs on the quiet machine had a p99 of 24, 31 and 22 ms on the collection, against 80 ms in the one run before it.
