# Large collections before the pool

These figures are from commit 49a45f1 and earlier. [The pool](../decisions/large-collection-pool.md) started from them.

| Machines | Description |
|---|---|
| Quiet | One 32-vCPU AMD EPYC VM that ran nothing else: 3 log nodes, 2 query nodes, 2 compactors and the object store on one disk |
| Small | The same on an 8-core VM, with one compactor, `--wal-bytes 1GiB`, and the query nodes' disk caches on tmpfs |
| Separate | VMs with 4 GiB per core: 3 log nodes, 4 query nodes of 3 cores, 3 compactors, 5 object stores. Their network is a tunnel with a 2 ms round trip and at most 100 to 240 MB/s per pair |

All runs use uniform vectors, TLS, three replicas, S3's latency and `--deletion-delay 20s`. The quiet ones also use `--flush-age 20s`.

## Slow compaction

```sh
logvec up --compaction-rate 5000 --deletion-delay 20s &
logvec bench bulk --cluster-dir logvec-data --scale 0.02 --large-scale 0 --rate 0.2 --bulk-records 20000000 --duration 10m --json report.json
tools/plot/plot.py timeline report.json --series query,bulk_query \
  --gauges log:logvec_wal_bytes,log:process_resident_memory_bytes,query:logvec_query_view_bytes > journal/measurements/throttled-load.svg
```

![Latency, backlog and memory over ten minutes of a load that is paced to 5,000 records per second](throttled-load.svg)

On the small machine, 16 writers offered 30,000 records/s and were paced to 5,374/s with no refusal. The backlog stayed at 217,000 to 229,000, and the
log nodes' memory and WAL were flat. A query node's view grows with the collection, which reached 3.1 million rows. Query p99 was 81 ms on that
collection and 30 ms for other tenants: it does not follow the backlog, but has peaks of up to 1.2 s in 5 s intervals.
The audit of 4.5 million keys passed. So did that of a run on separate machines in which 2,863 batches were refused.
Both runs predate the pool, the current merge policy, log reads from followers, and the single call per node.

## Queries

```sh
tools/large/measure.sh load /data/large 20000000
tools/large/measure.sh query /data/large 400:0.6 400:0:recall   # RATE:FILTERED_SHARE
```

These runs predate the pool and the current [scan scheduler](../../docs/internals/search.md). Two query nodes of 6 cores each, top 10 with documents and metadata, filters on one user, and no writes. CPU is that of both nodes, HTTP included.
Ranges cover three runs of 8 to 15 s. The scan's speed depends on the CPU, so there are two machines:

- **AVX-512:** 12 cores of a Zen 5 VM that ran other work. The generator and all other nodes ran on the same 12 cores.
  It had room for 16 million rows, with one node's disk cache on tmpfs. On those, 500 queries/s scan as many rows as 400 do on 20 million.
- **AVX2:** a quiet 32-vCPU AMD EPYC VM without AVX-512. These runs predate the AVX2 kernel for four queries, which alone is 1.7 times as fast.

| CPU | Rows | Queries/s | Filtered | p50 ms | p99 ms | CPU per query, ms | Floor, ms |
|---|---|---|---|---|---|---|---|
| AVX-512 | 16 million | 500 | 60% | 7 to 9 | 41 to 45 | 13.5 to 13.7 | |
| AVX-512 | 16 million | 500 | None | 50 to 64 | 92 to 123 | 18.9 to 19.7 | 8.8 |
| AVX-512 | 16 million | 400, one run | None | 34 | 51 | 20.4 | 8.8 |
| AVX-512 | 16 million | 1,000, one run | All | 2.6 | 4.7 | 2.5 | |
| AVX-512 | 1 million | 1,500 | None | 17 to 18 | 29 to 33 | 2.0 to 2.1 | 0.83 |
| AVX2 | 20 million | 400 | 60% | 11 to 14 | 106 to 115 | 25 to 27 | |
| AVX2 | 20 million | 400, of which 32 to 41% failed | None | | | 42 to 46 per answer | |
| AVX2 | 1 million | 1,500 | None | 17 to 18 | 28 to 54 | 3.1 to 3.3 | |

The floor is a prototype's scan with 16 queries per pass, on a lightly loaded Zen 5 VM. Recall@10 over 100 fresh queries was 0.982 on 20 million rows,
0.980 on 16 million and 0.977 on 1 million, and 1.000 with a filter.

With AVX-512, the work of 400 queries/s on 20 million rows stays within a p99 of 50 ms if 60% are filtered. **That target is missed if none is filtered, and with AVX2.
So are 1.2 ms of CPU on 1 million rows, and 1.5 times the floor.**

The table below is from the separate machines, with 23 million rows in 16 partitions. It predates the single call per node.

| Request, one at a time (`tools/routes/time_routes.py bulk URL`) | Median of 5, ms |
|---|---|
| Count; get 1 ID; get 100 IDs | 15; 14; 20 |
| Page of 100: first; at a random offset | 17; 41 |
| Query: unfiltered; 300 results | 45; 63 |
| Query: one user; range of 0.1%; range of 50%; negation | 19; 32; 55; 43 to 46 |
| Get 100: one user; range; negation | 41; 40 to 50; 20 to 25 |
| Text that 2% of the documents contain: get 100; query | 44; 518 |
| Update 100 IDs; delete 100 IDs | 10; 11 |
| Delete by filter: one user; range of 0.01% | 38; 57 |

Documents have no index. A text condition that few rows match reads all of them, at 0.1 to 0.3 s per million rows and core.
