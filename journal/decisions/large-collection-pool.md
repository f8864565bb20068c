# Assigning large collections to a pool

## Problem

Partitions were spread over all query nodes by rendezvous hash, and the placement in use lived in the owner's view. At the full load a query on a
large collection called 32 nodes in two rounds, and those queries took 45 cores. A prototype on 3.2 million rows and the same five cores showed why:
a query cost 16.6 to 17.5 ms of CPU on eight nodes, 10.9 on two and 7.4 to 7.7 on one, because small shares defeat shared passes.
A restart of the owner lost the placement, and a lost node's partitions came from the object store: 6 s to the first answer, and 96 of 400 queries failed.

## Design

| Question | Chosen | Alternatives, rejected by reasoning |
|---|---|---|
| Unit of assignment | 2^k slices of the hash space. A split of partitions changes no assignment, and 50 million rows take four entries | One entry per partition makes every split a change of the map |
| Second copy and moves | One standby per slice. A move makes the target the standby, and exchanges the roles once it is warm | A third node per slice keeps two copies during a move, and needs a third state in every rule |
| Coordinator | The first slice's owner. A collection on one node takes one call from the receiving node | [The receiving node](query-partitions.md#who-coordinates) was needed at 41 calls per query. At four it only loads the cell machines |
| Splits | Local: a node answers from the parent view until its partitions are open | The owner used to drive them, with load calls, release hints and a retry protocol |
| Rounds | One, with a binomial limit per node | Estimates and a second round saved reads at 16 nodes. They were never used up to four nodes, for a top 10 |
| Rates | Stored in the map, and reported only after a change of 20% | As soft state they drop to zero with each failover, which would join slices |

Balance first counted the standbys' disk space. Random plans then never converged, because a move leaves a copy behind and so frees nothing.
Only owned slices count now, and each move lowers a sum of squares.

## The first split

Quiet 32-vCPU AMD EPYC VM, 3 servers and 4 pool servers, 1.2 million rows at 30,000/s with 100 queries/s. `--partition-rows 1200000` scales the later split into the run. Alternated:

```sh
LOAD_SECONDS=41 KILL_SECONDS=10 KILL_DELAY=1 UP_FLAGS="--servers 3 --pool-servers 4 --partition-rows 1200000" \
  tools/large/failover.sh ./logvec bulk --scale 0.002 --rate 0.1 --large-scale 0 --bulk-records 1200000 --warmup 0s
```

| A loading collection splits at | Its query p99, ms | Worst 5 s, ms | Others' write p99, ms | Peak memory of a pool node, GiB |
|---|---|---|---|---|
| 5/8 of `--partition-rows` (commit e8f7351) | 1,761; 83; 54 | 2,081; 149; 73 | 178; 162; 104 | 4.7; 4.7; 5.0 |
| **1/8** | 42; 35; 24 | 128; 67; 47 | 40; 50; 49 | 2.6; 2.3; 2.5 |

The first run lost much of its CPU to the hypervisor. The price: a backfill of 250,000 to 1.25 million rows now leaves 8 partitions instead of one.

Each run then killed a pool node whose standby was only on disk. No query failed. With the early split, p99 was 408 to 430 ms in those 5 s and 11 ms in the next.

## A bulk load on separate machines

6 servers and 8 pool servers of 6 cores, whose links delay requests from 40 to 80 MB/s. 30,000 records/s and 100 queries/s, beside 5,000 queries/s of other tenants. One run of 75 to 120 s per row, as
one of four generators saw it. The first two used other VMs, other commits landed in between, and the last four logged each log read, so **no row is a controlled comparison.**

| Version | In the pool after | Query p50; p99, ms | p99 per 5 s in the pool, ms | Records/s |
|---|---|---|---|---|
| Move first, split at 1.25 million rows | 104 s | 74; 1,778 | 204 to 214 | 30,000 |
| Split early and on the leader; all transfers paced | 99 s | 429s | 330 to 811 | |
| The first split is not paced (9ebfcac) | 31 s | 168; 725 | 279 to 746 | 29,900 |
| Gateways push batches to the owners | 42 s | 69; 2,621, and 11 refusals, over all generators | 80 to 440, with further moves | 26,800 |
| One step into the pool; at most half of the pool | 45 s | 59; 848 | 76 to 754 | 26,400 |
| A move is canceled when the load is detected | 52 s | 54; 1,466 | 85 to 266 | 29,750 |

- **Log reads were the steady cost, not scans or downloads.** In the third run a scan took 4 ms at the median, the barrier 15 ms, and a partition's log read about 30 to 45 ms with a p90 of 76 to 130. A query
  waits for the running read and then for its own. The busiest replica sent 126 MB/s.
- **With pushed batches, partitions almost never waited:** 8 reads of queries exceeded 40 ms in the last run, against 1,643 in the third. What remains is the barrier, with a p99 of 75 to 130 ms.
- **The time before the move is not solved.** The last three runs were slower to split, because flushes took 4 to 6 s instead of 3. They ran on other machines, and the cause was not found.
- In the last run the planner relieved the leader of the loaded shard. The collection's owner was then a lagging follower, and read pages from the new leader in 0.3 to 0.7 s. Such a shard now stays. That change was not measured.

Not built: partitioning a collection from its first flush. It would remove the wait for the split, but leave 8 partitions after every backfill of 50,000 rows.

## What failed

- **Moving a bulk load before its split.** On separate machines (6 servers, 8 pool servers) the target had to follow 57 MB/s of log and download 66 MB/s over one link. It
  caught up after 41 s, and the collection's p99 was then 0.9 to 2.2 s. Such a collection now stays with its shard's leader, which reads the log locally, until it has split.
- **An average that rose faster than it fell** reported 77 to 100 MB/s for about 66, so the load took all eight pool nodes. It is now the decaying peak of a symmetric average.
- **Unpaced downloads.** In that run p99 stayed at 200 to 550 ms after the split. The guess was that flushed segments, fetched at the link's rate, queued in front of log reads.
  Pacing them showed no gain by itself, and pacing the split's merges and downloads stretched it to 58 s. Only steady downloads are paced now.
- **Pacing the flushes of a throttled load.** With `--compaction-rate 5000` they were too small for the exemption of bulk loads: about 3,500 records/s and 4 refused batches in 90 s, against 5,000 and none without pacing (one run each, busy machine).
- **Moves during the first split.** The new coordinator asked the old owner for partitions that it had not loaded. Moves now wait for the local split.
- **The old owner as every slice's standby** downloaded the whole load. Standbys now spread.
- **Refusing the hedge of a coordinator**, because a second one asks the same nodes. A coordinator that answered pings but could not reach the log then blocked its collection for the whole fault (`TestFailoverTime`).
- **Small standbys on disk only.** They lacked the newest segments while the object store stalled. Every queried standby now follows the log if memory allows.
- **A parent view folded a snapshot that held only some of its partitions,** as that of a get by ID does. It skipped the others' records, and returned stale rows until the split ended. The history
  check on separate machines found it. A snapshot now names its hash ranges, and a view that they do not cover reads the log (`TestGetByIDDuringASplitDoesNotMakeAParentSkipRecords`).

## Splitting before the first flush

With [staging](../measurements/bulk-load-links.md#staging-replaces-the-relays), the slow queries of a load were those of its first 30 s. The leader's heap grew to 3.9 GB, and a garbage collection took 50 to 100 ms
while pages were touched for the first time. Its compactor uploaded the first flushes, and the new owners then read their backlog from it, each at over 120 MB/s.

Only a commit splits, and a new command would make old and new replicas diverge. So the leader postpones a fast load's first flush until 62,500 records, and plans a flush of one batch
that splits into eight. Its own compactor then waits up to 3 s for the placement map, and new owners read small pages from the followers.

The collection entered the pool after 10 s instead of 30 and 32. The p99 of those 5 s intervals was 88 to 135 ms instead of 90 to 905 (one run against two, per generator), which is still above 100.
The price is that a fast backfill of 62,500 to 250,000 records keeps 8 partitions.

## Slices by scanned bytes

The limit of 1.6 million rows per core assumed a scan of 3 ms, and ignored the dimension. An idle node of 8 vCPUs took 31 ms for 10 million rows of 128 bytes, or 5 GB/s per core.
A slice now has at most 25 ms of that. The CPU estimate of 1.2 ms per million rows was also stale: 2.6 to 5.5 were measured, and it is now 3.5, in proportion to the bytes.
Both constants come from those earlier runs. No cluster was timed with them, and more slices also mean that a query waits for more servers.

## 8 billion rows in simulation

`TestEightBillionRowsStayBalancedAfterTheLossOfAServer` plans all 300 collections. `TestFleetLoadKeepsManifestsAndTheMergeBacklogBounded` loads one of 100 equal shards.
A first guess of 2,000 manifest entries was wrong: with limited merges the largest has 2,788, against 44 per partition with instant ones.
With `-fleet-collections 300`, all 8 billion rows go through one shard, in 4 minutes: 3,512 entries, the same lag of 10 minutes, and the same write amplification of 2.50 and 3.51.

## Overwrites are not a load

The early split counted log records as rows. Six seconds of overwrites at 20,000 records/s split a collection of 1,000 rows into 8 partitions, which never join, and its queries then took 330 to 371 µs of CPU instead of 112 to 153.

| Option | Result |
|---|---|
| Flush a few records first, and split only if they were new | Not built. It misses a load that repeats a few new IDs, and delays every real load |
| Join partitions that have shrunk | Not built. It is a new replicated transition, with rules for forks, moves and the pool |
| Sample the IDs of the tail | Chosen. From a tail of 4 MiB, each replica keeps the hashes of one in 16 IDs until the next flush. Of a chunked write it reads the first chunk |

The split also added the stored rows to the tail's records, although the tail may overwrite them. It now uses the larger count. Overwrites of a collection that already has 62,500 rows can still split it, as a load of that size would.
`TestFastOverwritesDoNotSplitACollection` has a case for each rule.

## The end of a load

A view waited 150 ms for a pushed batch whenever its buffer had an earlier one. After a load, gateways stop pushing while the buffer keeps batches for 10 s, so every write delayed the next query by 150 ms.
The wait now ends 150 ms after the collection's last message. A gateway sends its batch before the append, so a load still has a recent message. `TestViewAwaitsAPushedBatchOnlyShortlyAfterAMessage` took 300 ms per write before, for two partitions.

Three clusters on eight idle cores each loaded 300,000 rows, and then got 150 queries and 150 writes per second for 190 s, during which the pushes ended. No second after the tenth had a query p99 of 150 ms,
and the p99 of the whole runs was 25, 36 and 34 ms. On overloaded cores, four of six runs failed that check; their cause was not traced.
