# The full load after the redesign

## Questions

One machine holds a twentieth of the data, and its loopback has no bandwidth limit. [Nine machines](../decisions/cell-size.md) carried the full rate per server, but on 60,000 collections that fit in memory, for 100 s.
These questions need the full data set of 600 GB, and therefore the 36 servers of the target, with enough machines for the object store's disks:

1. What is the p99 over ten minutes, and which requests set it: warm ones, first touches or large collections?
2. What does a step cost when most collections are not in memory, and what does the profile show then?
3. Does the loss of a cell server, of a pool server, or a stalling server still overload the cluster [for minutes](full-size-runs.md)?
4. Does `wake` meet its target on 3 million collections?

## Method

[The manual](../../docs/operations/performance.md#separate-machines) has the layout. Each generator host ran two processes: one for the small and medium collections, and one for the two large ones.
One shard's links limit the load of the largest collection, so the other collections could be measured meanwhile, with that load in the role of the bulk loader. Each figure is from one run.

Without logvec, a round trip to two peers had a p99 of 6 to 46 ms at 10 MB/s (median 13), and of 7 to 79 ms at 40 MB/s (median 15). In the ten-minute run the hypervisor withheld 38 of the servers' 288 cores, up to 2.6 from one.

## First run, at `e52e0a3`

| Phase | Result |
|---|---|
| Creation | 20,000 collections/s with 1,024 requests in flight |
| Small and medium collections | 208 million records in 315 s, with 1,024 writers. That concurrency had [overloaded a cell](full-size-runs.md#runs-in-order) before |
| Large collections | 60 million records in 1,507 s. The load stood still twice, for about 150 s and 100 s |
| Small and medium traffic beside that load, 70 s | Query p99 103 ms, on 31 cores |
| `wake` beside both, 15 s | Cold p99 73 ms, warm 53 ms, no refusal. Half of the woken collections were in memory from their load, 46% on disk (p99 54 ms) and 4% in the object store (127 ms) |
| A killed and later a stalling cell server beside that load, 200 s | Query p99 118 ms, p99.9 877 ms, 0.05% refused |
| All traffic, no injected fault, 600 s | 49,561 queries/s and 191,387 records/s on 58 cores. Query p50 18 ms, p99 119 ms, p99.9 836 ms; write p99 97 ms. 0.007% of the queries and 0.03% of the writes failed |
| A killed pool server, 70 s | 17% of the large queries were refused, and their latency had not recovered after 50 s |
| Audit | 3.4 million keys, no wrong answer. Recall 0.998 or more in every class |

### Answers

1. **The large collections set the p99.** Their median was 79 ms and their p99 827 ms, at 35% of the pool's CPU. Small collections had 94 ms, which a few slow servers set.
2. A step on a small collection cost 0.67 ms, against 0.91 ms before the redesign. System calls were 24% of the profile and the scheduler 9%. The mean barrier took 8 ms on healthy servers
   that were 85% idle, which is the batch interval. A collection of garbage ran every 30 to 60 s, and did not explain the p99.
3. **A loss no longer does.** The kill cost 5 s with a p99 of 129 ms. The worst intervals came from moving load away from slow servers:
   - 55 s after the kill, one survivor reported stalls, and the other then led 26 shards. It refused 12,000 requests within 15 s.
   - Three servers changed between slow and healthy 34 times in ten minutes, because a server without load looks healthy. Each move began with cold views, whose reads from the object store had a p99 of 1.2 s.
   - Two slow servers in one cell gave 20 s with a p99 of seconds, while the other cells were two thirds idle.
4. The cold p99 does, but the caches were not empty, and the warm p99 missed by 3 ms.

### Faults in the pool

- A fifth to a third of the scatters were hedged. Two servers opened 230 segments with 67 GB as standbys, on disks of 22 GiB, and then could not download their own new segments.
- Two of the nine compactors took nearly all jobs. A transfer of the shard's leadership fenced merges that had run for minutes.
- `--disk-cache-bytes` was first set above the disks' size, by mistake. The caches then filled the disks completely, although they should leave space. The pool was restarted with 22 GiB.
- The limit on concurrent searches of partitioned collections refused queries at under half of the CPU.

## Second run

The faults of the first run were fixed against models of them on one machine. Those models lack a nine-way scatter over full disks, and processors that a hypervisor withholds for minutes.
The same layout therefore answers two more questions:

1. Do the owners of slices now keep their segments on disk, and what is the latency of large queries then?
2. Do slow servers still alternate between states, and what sets the p99 once they do not?

| Phase | Result |
|---|---|
| Load at `1c2b894` | 27,000 collections/s. The large collections took 1,069 s and never stood still. The others took 441 s, which is slower |
| A killed and a stalling cell server beside that load, 200 s | Query p99 346 ms. Two new rules for slow servers caused 486 snapshots, and [were reverted](../decisions/spreading-a-loss.md#two-of-these-were-reverted). This phase was not repeated |
| All cell servers killed, and started without those rules | Ready within 6 s |
| All traffic, 600 s | See the manual |

1. **No.** The covering index enlarged the segments, and downloads still failed on the full caches. Two servers sent 1,000 and 2,100 small GETs per second.
   Five more pool servers joined after 225 s, to separate the disks from other causes. The query p99 fell from 162 to 80 ms, so disks are not the only cause.
2. Less often: 15 changes instead of 34, and no failed write. The p99 of small collections was still 73 ms, on links whose own p99 was 21 to 24 ms at the median server.

## Third run

The large collections alone, on separate machines, showed that healthy pool servers read in 17 ms, and that only a whole standby hides a server whose processors are withheld.
With disks of 24 GiB that takes 20 pool servers. Two questions need the cells' traffic beside them:

1. What is the p99 of the full load over ten minutes, once no query reads a large collection from the object store?
2. What does T3 cost with all its faults in one run? Earlier runs had them separately, and the pool had no standbys.

The code was `ed32122`, and the cell servers that were inspected had only AVX2. [The manual](../../docs/operations/performance.md#separate-machines) has the tables.

| Phase | Result |
|---|---|
| Load | 27,000 collections/s. The small and medium collections took 360 s, and the large ones 1,024 s |
| Warm-up, 200 s | The large queries were refused for the first 35 s, while owners and standbys opened their views |
| All traffic, 600 s | Query p99 170 ms. No interval of 5 s reached 50 ms |
| All faults of T3, 200 s | Query p99 246 ms, and no failed query |
| Audit | 3.2 million keys, no wrong answer |
| All cell servers killed, and started with empty caches | Ready within 6 s. `wake` then met its targets, beside a tenth of the load |

1. **It is worse than in both earlier runs,** where the guess was 50 to 80 ms. The pool's disks were no longer the cause: most owners sent no GET, and read in 16 to 17 ms.
   - The small collections had 146 ms, after 94 and 73. The set of slow nodes changed 39 times. From 4 to 5.5 minutes, two servers of one cell were repeatedly slow together, and the p99 per 5 s reached 3.8 s.
     At one moment 13 leaderships went from the one slow server to the healthy one, and within that second on to the other slow server, which had just reported itself healthy.
   - The barrier of the large collections took 23 to 30 ms, against 9 ms without the cells' traffic. It exceeds the whole scan, so searching beside it no longer hides it.
   - The cells used 0.77 ms per step, after 0.67 and 0.65. One profile showed no new large component. The cluster had activated a version that the earlier binary lacks, so the two could not alternate on these machines.
     **Whether the code regressed is open.** On one machine the cost of a step was 79% of `52382ff`, after 78%.
   - The pool used 46 cores, after 25 and 32. Each query now calls up to 19 servers instead of 9, and the standbys fold every write. Those costs were not separated.
2. The loss of a pool server, which had refused 17% of the large queries, failed none. The intervals after the three faults had a p99 of up to 381, 868 and 348 ms.
   Those are within the range of the run without injected faults, so these machines cannot show a smaller effect.

The next step is the cell with two slow servers. Substitutes from other cells [were tried and reverted](../decisions/spreading-a-loss.md#two-of-these-were-reverted), because they copy replicas.
Slot moves shift load without a snapshot, and are not yet driven by a cell's health.
