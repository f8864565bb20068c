# Where a large query spends its time

## Questions

One shared machine holds a fiftieth of the large collections, and its loopback has neither the delays of a hypervisor nor a bandwidth limit. There a large query takes 12 ms, against
[89 ms at the full load](full-load-after-the-redesign.md). These questions need all 60 million rows on 14 pool servers, but only one cell:

1. Which stages take that time, with and without a filter, and what does a search beside its barrier save?
2. Do the owners' segments, the partial standbys and the merges fit on disks of 22 GiB, so that no query reads the object store?
3. Does the loss or a stall of a pool server fail a query?

## Method

3 cell servers and 14 pool servers of 8 cores, later 20; 18 object stores and 2 generators. All had AVX2 only, and the flags of the full load. Traffic was `--scale 0 --large-scale 1 --rate 1`: 1,000 queries/s and
1,000 writes/s. `logvec_query_stage_seconds` was added for this. The code changed between trials of 20 to 140 s, scan kernels included, and the hypervisor withheld between 0 and 3.9 cores of
single servers, changing within minutes. **So only the alternation under "Early search" is a controlled comparison.** The load took 21 minutes.

## Stages

Means in ms for 50 million rows, over 50 s on 19 owners, none of them slow:

| Stage | Unfiltered | Filtered | Limit |
|---|---|---|---|
| Barrier, beside the round | 9.0 | 8.9 | The running barrier, and then its own |
| Fold on the called node | 0.3 | 0.3 | |
| Read there: scan, refinement, rerank and documents | 16.4 | 0.6 | The cycle of a shared pass is 16 ms. Nothing waits for a pass to start |
| One call | 20.1 | 4.4 | A round trip through the tunnels is 2 to 3 ms |
| Round: the slowest of 19 calls | 25.5 | 7.7 | |
| Coordinator, with corrections | 27.3 | 11.8 | |
| Its share above 50 ms | 2.2% | 0.1% | |

The 10 million rows took 23.9 and 10.2 ms. A routing client calls the coordinator itself. Refinement and documents were not timed apart, because together they are under 1 ms.
The pool used about 43 cores, of which the scans were about three quarters. **The stages are near their limits. The p99 is set by the slowest server,** as the rest shows.

## Early search

The barrier and the round were serial. A search now runs at the previous barrier's offset while its own barrier runs, and the coordinator compares the returned writes with the result.
That added 15% to the rounds, each to about one node, because a quarter of the queries look for a vector that was just written. 1.7% of the searches were repeated.

Three consecutive intervals of 8 s beside a slow server, for filtered searches of 50 million rows. The rounds differed by themselves, so the last column is the gain:

| | Barrier | Round | Coordinator | Barrier + round - coordinator |
|---|---|---|---|---|
| Early | 16.0; 26.9 | 25.1; 29.9 | 35.2; 48.3 | 5.9; 8.5 |
| Serial, between them | 21.4 | 36.4 | 58.0 | -0.2 |

Unfiltered searches gained 8 and 10 ms. Waiting for the barrier and folding its records into a running pass would save the correction, but needs a second call to every node.

**The first version collapsed.** It chose its offset before it waited for admission. By then the writes in between were no longer retained, so half of the searches ran twice, which lengthened the wait.

## What a disk must hold

A row had 2,800 bytes, of which 1,540 are its vector. An owner needs them all: a slice of 2.5 million rows without them sent 13 GETs per query. Two copies need 336 GB, and 14 disks have 330.
A standby without vectors, documents and text indexes took 26 to 29% of its slice, so each slice got one. Owners then sent no GET for a query. The guests' page cache kept only recently used pages, and
owners read up to 25 MB/s from their disks, which healthy disks did not show in the stages.

| Tried | Result |
|---|---|
| Hedges to partial standbys after 150 ms | Up to 2,400 GETs/s on nodes that were already overloaded. Removed |
| A hedge to a second coordinator | It repeats the scans of the same owners, and added 12%. Refused without a whole standby |
| Reserving a partition's merge beside whole standbys | 20 servers would then have had no whole standby. Removed |
| **Killing an owner with partial standbys** | **Queries were refused for about 35 s.** One standby sent 5,200 GETs/s of 16 KiB beside its download, which filled its link at 120 MB/s. After 70 s the p99 was 100 to 130 ms |

Not built: GETs of single values, which would be a tenth of those bytes. The rerank's prefetch relies on the disk cache's blocks.

## Restarts

A restart of the pool within 2 s moved about a dozen slices, and queries failed for minutes. A node's first heartbeats have no report, so partial standbys became owners. The returning nodes then looked empty, and attracted any slice.
The planner now waits 5 s for a report, moves nothing for balance while a node is expected back, and first exchanges roles with whole standbys. The same restart then moved nothing.

## Slow servers

Three of 14 servers were slow at times: two lost 2 to 3.9 cores to the hypervisor, and one had a slow disk and needed about 1.5 times the CPU. The others read in 17 ms meanwhile.

- A backlog made it worse. The new records travel with one call each, and each call waited for the scheduler to fold its own: 51 ms per call beside 7.5 ms for the read. One call now folds all that have arrived.
  The same server then took 19 ms beside 11, while it lost more cores. No controlled figure exists.
- A node now reports that it is slow, and its slices move. It looks healthy without them, so it stays slow for 15 minutes.

| 1,000 queries/s | p50 | p99, ms | Failed |
|---|---|---|---|
| 14 servers, with slow ones; four trials | 31 to 87 | 545 to 1,057 | None. A fifth, beside downloads, refused 11% |
| 13 servers, without the slowest; per 5 s | | 88 to 132 | None |
| 20 servers, the first 110 s after a restart, while the slowest lost its slices; per 5 s | | 90 to 2,300 | 0.3%, in the first 5 s |
| The last 20 s of that trial; per 5 s | | 50 to 65 | None |

The clients' figures of a last trial, with a stall and a kill beside whole standbys, were lost: the machines were released before the generators had finished.

## On one machine

An idle 32-vCPU AMD EPYC, with 600,000 rows on 6 pool servers and 1,000 queries/s. Three alternating runs of `8f7ad979` and `f7a5b07a`. The stall stops one server for 40 ms of every 80.

```sh
logvec bench --scale 0 --large-scale 0.01 --rate 1 --small-only=false --pool-servers 6 --warmup 24s --scenario 0:mark,10:stall=5,18:continue=5,20:kill=4,30:end \
  --audit-share 0.02 --log-flag=--partition-rows=80000 --log-flag=--wal-bytes=1GiB --log-flag=--deletion-delay=5s \
  --query-flag=--processors=4 --query-flag=--disk-cache-bytes=1GiB --query-flag=--query-cache-bytes=3GiB
```

| | Before | After |
|---|---|---|
| Runs with refusals in the warm-up; after the kill | 3; 1, of 125 queries | None |
| Query p99 without a fault, ms | 11; 18; 10 | 12; 12; 11 |
| Beside the stall | 397; 371; 438 | 416; 379; 424 |
| In the 10 s after the kill | 113; 22; refused | 195; 42; 71 |

Barriers are short there, so early searches gain nothing. **The stall costs as much as before, and ten times its own length.** Its cause was not isolated.

## Open

- A server that is slow for less than 30 s, or by less than 100 ms, delays queries unless all its slices have whole standbys. The planner does not prefer such an arrangement.
- The planner's estimate of CPU omits a call's fixed cost. A node with slices of both collections used 4.4 cores, and one with more rows of one collection 2.9.
