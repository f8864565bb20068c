# Where the time goes at full size

One run of `agents` at scale 1 and rate 1, at `5fcf15db`: 3 million collections and 268 million records, then 49,500 queries/s and 191,000 written records/s.

**The query p99 was 251 ms, against a target of 50 ms, on 115 cores.** No answer was wrong, and no process crashed.

- **The pool computes.** The 2% of queries on the two large collections took 84 of those cores, after 46 at `ed32122` on other machines. Their median, 64 ms, exceeds the target by itself.
- **The cells wait.** They were 59% idle, and 87% of their requests in flight waited for a commit or a read barrier.
- **Their tail is on machines with CPU steal,** the time for which the hypervisor withholds a core. A server with 3 or more stolen cores took 6% of the writes, and 73% of those above 50 ms.
- **The load waits for one collection.** For its second half, the servers were 84% to 88% idle.

## The table

Times count from the start of each phase. The large collections load from the first second, beside the two phases to their left.

| | Creation of 3 million collections | Load of 208 million records into them | Load of the large collections, 60 million | Compaction catch-up | Warm-up | Steady traffic |
|---|---|---|---|---|---|---|
| **Duration** | 99 s, after 11 s for the tenants | 350 s | 896 s | 71 s | 190 s | 600 s, open loop |
| **[Limit](#how-the-limits-were-counted)** | 30 s | 221 s | 453 s. For the whole load without that constraint, 285 s | 7 s | 14 s | 160 s of the links; 14 cores; 3.8 ms per query |
| Measured over limit | 3.3 | 1.6 | 2.0; 3.1 | 10 | 14 | 3.8; 8.0; 4.3 at the median |
| A machine has finished when | A generator's last request is answered | The same | The same | A pool server's object traffic stays below 5 MB/s | A pool server's disk reads are below 10 MB/s for 15 s | All end together, so the next row ranks the servers |
| **50%; 90%; all** | 92; 97; 99 s | 348; 349; 350 s | 887; 893; 896 s | 41; 56; 71 s | 100; 160; 190 s | Cells, writes above 50 ms: 0.6%; 3.1%; 8.3%. Pool, mean unfiltered read: 26; 45; 68 ms |
| Long tail | 2 s | 1 s | 3 s, but 436 s after the other collections | 15 s | 30 s | |
| **Requests: p50; p99, ms** | At most 25; 100 | At most 25; 2,500 | 1,000 records: at most 250; 10,000 | None | Query 17; 226. Write 16; 142 | Query 16; 251. Write 16; 266 |
| Failed requests | None | 69,636 got 429, 104 got 503 and 47 got 504. All were repeated | None after the other load | | 7,026 large queries got 429, all in the first 15 s | 0.14% of the queries and 0.19% of the writes |
| **Cells, % of core time: computing; sending; disk; steal; idle** | 9; 15; 2; 10; 62 | 11; 20; 6; 13; 50 | After the other load: 2; 6; 1; 5; 88 | 1; 3; 0; 3; 93 | 11; 16; 3; 13; 56 | 11; 16; 3; 11; 59 |
| **Pool, the same** | 3; 7; 2; 8; 80 | 2; 6; 1; 6; 85 | 2; 7; 2; 5; 84 | 0; 3; 1; 3; 93 | 54; 5; 5; 7; 29 | 51; 3; 1; 7; 37 |
| Median cell server, MB/s: sent; received; written | 27; 13; 7 | 152; 164; 190 | 18; 9; 7 | 0; 0; 1 | 41; 60; 71 | 47; 65; 56 |
| **Requests in flight wait for** | The data shard's commit 40%, the catalog's commit 28%, a catalog read 23% | The commit 72%, staging on the replicas 20% | Pacing by the backlog limit: 21.5 of 32 writers | Downloads from the object store | The commit 39%, a read barrier 37%, another query node 22% | The commit 45%, a read barrier 42%, another query node 10% |
| **Why the last were last** | No tail | Slower machines: the two cells with the most steal committed in 120 to 210 ms, and the fastest in 9 to 13. Every generator writes to them | Waiting for others: three drains ran at once, on two of 20 compactors. They spent 84% of their time reading the log, at 135 MB/s together | More work: the last downloaded 5.0 GB, and the median server 0.4. The last flush also waits 60 s for `--flush-age` | More work: the last five read 6 to 10 GB each. Four servers read nothing | Slower machines in the cells, and more work in the pool: see below |

## Steady traffic

| Requests | Per second | p50, ms | p99 | p99.9 | Failed |
|---|--:|--:|--:|--:|--:|
| All queries | 49,545 | 16 | 251 | Failed | 42,164 |
| All writes | 49,565 | 16 | 266 | Failed | 56,853 |
| Queries of 15 generators, without the one that stalled | 45,348 | 16 | 153 | 885 | 2,307 |
| Their writes | 45,356 | 16 | 137 | 844 | 3,571 |
| Their queries of small and medium collections | 44,408 | 16 | 134 | 639 | 1,411 |
| Their first touches | 583 | 17 | 137 | 647 | |
| Their queries from the object store | 112 | 54 | 934 | 4,145 | |
| Their queries of large collections | 940 | 64 | 1,565 | Failed | 896 |

The query p99 per 5 s was 59 ms at best and 136 ms at the median. The cells used 31.5 cores, or 0.64 ms per step, and the pool 83.9: together 429 queries/s per core. The log tails stayed at 11 to 13 GB, and the WALs at 107 GB.
The object stores used 1.8 cores, and the generators 15. Servers sent 26 KB per step, and peaked at 21 GB of memory.

- **94% of the failures were the generator's.** The host with the most popular collections lost 2 to 3 of its 4 cores, twice, and reached its limit of requests in flight. The servers refused 0.008% of the queries and 0.013% of the writes.
- **The cells' refusals came in three bursts,** each from one leader with 4.2 to 5.5 stolen cores, which still had its shards. The set of slow nodes changed 35 times.
  In samples of 5 s, 0.2% of a server's writes exceeded 50 ms with under 1 stolen core, and 18% with 3 or more.
- **A commit took 11.1 ms and a barrier 10.3 ms on average,** where a sync took 0.9 ms and a round trip 1.9 ms. `--batch-interval` is 8 ms; no run varied it.
- **The pool's largest cost is `testSecondBits`:** 38% of its profile, or 32 cores, beside 24% for the 1-bit scan. That fits the [wider margins](../bugs/j11-low-recall-of-single-topics.md), but no run on these machines had the earlier ones.
- **An unfiltered large query took 134 ms at its coordinator on average, where one server's read took 32.** It waits for the slowest of up to 16 servers, and there were 0.67 hedges per query.
  The four owners of the smaller collection used 5.1 to 6.4 cores, and the others 3.5 to 4.7. Only they sent over 100 GETs/s. The 962 refusals were nearly all in 15 s in which one of them and its standby lost 2.7 and 4.5 cores.

An audit of 3.4 million keys followed, and one of 3.5 million after the first two faults. Recall@10 was 1.000 in every class.

## Faults

These reproduce the known issues Q15 and Q16. The same traffic ran for 180 s, and then that of the large collections alone for 130 s.

| Second | Event | Effect |
|---|---|---|
| 32 | A cell server is killed | 1,306 writes lose their connection, and no query fails. Its 30 replicas are replaced within 28 s |
| 45 to 75 | Two servers of another cell are slow, one with 3 to 4.7 stolen cores. The third receives four of the snapshots | 4,155 writes get 429. The p99 per 5 s of small collections reaches 6.7 s |
| 52 to 94 | The planner moves 8 slices of the large collections, or begins to. Its log does not say why | **From second 75 on, up to 64% of the large queries get 429, with every pool server running.** It is still 7% at the end |
| 112 | A pool server with a whole standby is killed | The refusals do not increase. 32 large queries later get 503, from calls that time out |
| 20 of the second run | No injected fault. One owner's reads take 450 to 640 ms | 5% to 14% of the large queries get 429 |
| 40 of the second run | That owner is killed, and the standby of its slice is partial | Up to 59% get 429, for 65 s. The standby sends up to 6,900 GETs/s, and its reads take up to 0.9 s |

**The moves caused the longest outage.** One pool server became the owner of a second slice, and its reads slowed to 100 to 350 ms. The planner began to move both slices away, and 19 s later made it the owner of a third.
Its disk cache was full, and its downloads failed. It sent over 4,000 GETs/s, and read in up to 970 ms, with under 0.5 stolen cores. Queries waited for it until the shared queue of searches was full, while the pool's CPU fell from 90 to 50 cores.

## What to speed up

| Finding | Kind | Next step |
|---|---|---|
| The pool uses 84 cores, where the scan's limit is 5 | Busy | Test fewer second bits at the same recall, and hedge less |
| Moves overload a pool server | Coordination | Give no slice to a server that is being relieved, or whose disk cannot hold it |
| A leader keeps its shards for 5 to 15 s of steal | Tail | Move its load sooner, or serve its reads elsewhere |
| Commits and barriers take 4 to 5 times their round trip and sync | Waiting | Measure shorter batches: the cells have idle cores |
| One collection loads at 70,000 records/s on idle machines | Waiting | Spread its drains over more compactors |

## How the limits were counted

`tools/hostfloor` and `BenchmarkKernels` ran on every machine first, for 2 s or less per figure. A record has 2.48 KB in a request and 1.92 KB in the log, by the run's counters.

| Measured without logvec | Cell servers: worst; median; best | Pool servers |
|---|---|---|
| MB/s to two peers while receiving as much, with 300 offered | 129; 212; 299. Together 5,950 | 85; 195; 272. Together 3,750 |
| Round trip at 10 MB/s, p50 ms | 6.3; 1.9; 1.6 | 12.6; 2.5; 1.6 |
| Its p99 at 40 MB/s | 72; 8.0; 3.7 | 100; 13; 4.8 |
| Synced disk writes, MB/s | 191; 340; 415 | 234; 316; 395 |
| Shared 1-bit scan in the CPU cache, ns per row and query | 0.56; 0.36; 0.29 | 0.58; 0.37; 0.28 |

| Phase | Limit |
|---|---|
| Creation | 1,024 requests in flight, each with four round trips of 1.9 ms and two syncs of 1.3 ms. More requests in flight would lower it |
| Load | The cells receive each record once from a client and twice from a leader: 6.3 KB at 5,950 MB/s. Their disks would need 60% of that time |
| Large collections | Each replica of one shard receives all 96 GB of the larger collection, at 212 MB/s |
| Catch-up | The 26 GB that the pool downloaded, at 3,750 MB/s |
| Warm-up | The 90 GB that the pool read, at its disks' write rate. Their read rate was not measured |
| Steady traffic | Links: 29.7 million steps of 17 KB from the clients and 15 KB to the followers. Cores: the [estimated](../decisions/hot-path.md#roofline) 0.2 ms per step gives 9.7, and 407 scans/s of 31 million rows give 4.7. Latency: the client's round trip and the barrier's |

## Method

113 AMD EPYC virtual machines with AVX-512, 4 GiB per core and 24 GiB of disk: 27 cell servers and 20 pool servers of 8 cores, 50 object stores of 1 and 16 generators of 4.
Their network is a user-space tunnel on the same cores, which is slower than a real one, and their processors differ by up to a factor of two.
Nodes used TLS between them, three replicas, fsync and S3's latency. The generators routed, with keys over plain HTTP.

```sh
export SERVER_FLAGS='--wal-bytes 6GiB --disk-cache-bytes 20GiB --deletion-delay 30s --backup-interval 0 --partition-rows 1000000' POOL_FLAGS='--disk-cache-bytes 22GiB'
tools/hosts/start_host.sh HOST data results
# Each generator host runs both commands for each PHASE below.
tools/hosts/start_generator.sh HOST results small --scale 1 --large-scale 0 --seed 1 --state small.state --rate 0.98 PHASE
tools/hosts/start_generator.sh HOST results large --scale 0 --large-scale 1 --seed 2 --state large.state --rate 1 PHASE
```

| Phase | Flags |
|---|---|
| Creation and load, and then 85 s without traffic | `--rate 0.0001 --warmup 0s --duration 1s --audit-share 0`, with a rate of 0.001 for the large collections |
| Warm-up | `--warmup 0s --duration 200s --audit-share 0` |
| Steady traffic; faults | `--warmup 15s --duration 600s --audit-share 0`; the same for 180 s |
| Audit | Those of the load, with `--audit-share 0.01` |

A copy of `sample_host.py` recorded every 5 s, with all fields of `/proc/stat` and the histograms' buckets added. It also took each server's goroutine profile about every 10 s, and 4 s of CPU profile every 2 minutes.
The shares of core time end at about the 90% mark. The CPU profiles divide the process's time. **Sending** is its TLS and socket calls, plus all CPU time outside the process. **Disk** is its file calls, plus I/O wait.
The goroutine profiles give what requests wait for.

## Not measured

- **Variation between runs.** Steal took 35 of the servers' 376 cores in steady traffic, so the tail on dedicated machines is unknown. So is the share of the code in the difference from `ed32122`.
- The tunnel's CPU apart from the kernel's and the sampler's. Together they take 3% of an idle server.
- The clients' latency during the load. Those percentiles are bucket bounds of the servers' histograms.
- The end of the cells' catch-up and warm-up. Three cell servers still filled their disk caches in the last 30 s before the traffic, and the memory caches of three inspected ones grew for 250 to 500 s.
- The waits of the slowest 1% by stage. They are attributed by machine and time only.
- Higher rates, traffic without routing, clustered vectors, real embeddings, and the merges of idle collections after an hour.
