# Large collections on a saturated object store

**Problem.** 300 large collections on separate machines failed 40% of their queries after a load. The stand-in's `--bandwidth` reproduces that on one machine:

```sh
logvec bench fleet --scale 0.014 --rate 0.5 --fleet-collections 24 --log-flag=--partition-rows=20000 --object-bandwidth 80MiB \
  --pool-servers 4 --small-only=false --warmup 0s --scenario 30:mark,60:mark,70:kill=4,100:end --audit-share 0.02 \
  --log-flag=--wal-bytes=512MiB --log-flag=--deletion-delay=5s \
  --query-flag=--processors=3 --query-flag=--disk-cache-bytes=3GiB --query-flag=--query-cache-bytes=1500MiB
```

The earlier explanation, that background transfers do not yield enough, missed that the queries multiplied the loads.

| Cause | Change |
|---|---|
| A node counted the store as stalled if no read completed within 750 ms. Large reads took longer, and the next node looked healthy because it read nothing. That caused 20,600 failovers in 50,000 queries | Received bytes count as progress: 290 failovers |
| A partition's load was refused after 1 s in the queue that it shared with small collections | Large views have their own queue, and keep their position |
| A coordinator's 192 searches per tenant waited for cold collections, so warm ones got 429 | Collections of one slice skip that limit |
| Paced downloads of merged segments held the four slots that the downloads of cold views need | They have their own slots |
| All standbys, moves and first splits started at once, without pacing | Four standbys at a time. During a congestion none, one move, and paced splits |

The changes were measured only together, at load averages of 15 to 90 on 22 cores. No run had a wrong answer. Each figure is one run.

| Collections; store | Queries | Failed before | After |
|---|---|---|---|
| 24; 80 MiB/s | 50,000 | 16,993 | 12,401 |
| 24, loaded four at a time; 160 MiB/s | 50,000 | 2,988 | 74 |
| 300, with `--partition-rows 3000`; 80 MiB/s | 50,000 | 705 | 415 |
| The same, of which about half split; unlimited | 100,000 | 0 | 128; none once views with 4 MiB of deltas counted as large |
| 300, all split by `--large-collection-bytes 1MiB`; unlimited, the first 30 s | 30,000 | 0, 0, 3, 0 | 0, 0, 0, 0, 0 |

**Probable cost.** The p99 of the last row was 117, 224, 807 and 146 ms before, and 200, 643, 528, 1,040 and 1,778 ms after. The cause was not isolated.
Standbys now load later, and the loads of moves stay in the queue in front of those of queries.

**Open.** In the first row, the cell's views were at their memory budget and were evicted, and the pool sent 45,000 small GETs of 0.3 s each for segments that were still downloading.

## Found on separate machines

These follow from the logs and metrics of one run with 9 pool servers, and have no measurement of their own.

| Observation | Change |
|---|---|
| Servers opened 67 GB of segments on a disk cache of 22 GB, and then could not download their own | A slow owner precedes the nodes without a copy, and those get no hedge |
| Owners sent 190 to 290 GETs/s for single blocks, because open files filled their disk caches | Standbys leave memory for two minutes when open files exceed 95% of the cache, and the owner repeats its download |
| Pool disks ran to 0 bytes, because only cell servers checked the free space | All do |
| One compactor ran five merges beside the load's flushes, and a cell server took the overdue ones, while seven were idle | Pool compactors are secondaries too. A secondary takes one merge, and a flushing compactor two |
| Merges of over two minutes were revoked on three compactors at once, while their shard changed leaders | A large merge's lease grows with its running time |

## The backlog must fit in memory

12 collections with 500,000 rows, 28 MiB/s, 300 queries/s for 100 s, and `--partition-rows 15000`. Only four collections reached the pool, because the others' rows stayed unindexed on the cell's servers.

| `--query-cache-bytes` | Views per cell server | Evictions per second | Failed queries |
|---|---|---|---|
| 1,000 MiB | 240 to 460 MB | Up to 4 | 20,087 of 29,870 |
| 1,800 MiB | 570 to 770 MB | Under 0.1 | None |

Each is one run on a busy machine, an hour of commits apart. An evicted view probably loads again from segments that the store has yet to deliver. Nothing was changed for this.
