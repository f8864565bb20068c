# Usage for billing

`GET T/usage` had three totals without periods or reads, needed one request per tenant, and ended with the tenant. The design had to add nothing
measurable to a request, and must not load the system shard in proportion to tenants times nodes. The rejected options were estimated, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where requests are counted | In the gateway, after the response is known. A crash loses up to 10 s of one node | In the data shard, which is exact for writes. Reads share barriers and write no entry, so they would need a second mechanism |
| Where the counts are stored | A machine on up to 16 founding shards, by hash of the tenant. Slot moves do not touch it | The system shard: 40,000 tenants on 36 nodes are up to 1.4 million entries per interval on one Raft group. All founding shards: a command per node and shard. Objects: query nodes have read-only access to the store |
| A report with an unknown outcome | It is repeated with the same sequence number | Dropping it, which loses counts in every outage of over 5 s |
| Period | A UTC day, for 45 days: 80 bytes each, so 144 MB of records per replica for 40,000 tenants | An hour, which needs 24 times that |
| Live rows | One sampler pages through the manifests by hash slot | A counter per collection, which adds to the memory of each idle one. A `count` of each collection, which is exact but loads every cold one |
| Rows scanned | What the read would scan without an index, from the collection's row count in the answer | The rows that were really touched. They depend on merges, hedges and retries, so a tenant could not check its bill |
| A deleted tenant | The ledger has a hash of the name. The listing adds the names of live tenants, so a deletion needs no step of its own | The name, which must leave every disk after a deletion |
| Expiry | By the shard's replicated time | By the wall clock, where one wrong clock would delete all records |

`BenchmarkAddCounts` with 40,000 tenants took 72 to 281 ns in three runs on a machine with a load average of 50, without an allocation.

One test waited a virtual day between its 19 requests, to get a record for each. The tenant cache polls ten times a second, so it took 252 s. It now subtracts two listings.

## Against the clients' own counts

`logvec bench agents --scale 0.003 --large-scale 0.0005 --rate 0.01` ran for 60 s on three servers, with 121 tenants, through a proxy that logged every request. One server got SIGKILL during the traffic, another in each run.
The bound is what that server had answered in its last 10 s. No tenant's count was too high, and none was beyond its own bound.

| Run | Reads: sent, missing, bound | Writes | Records |
|---|---|---|---|
| 1 | 53,166; 427; 1,701 | 43,825; 423; 1,638 | 796,208; 1,685; 6,519 |
| 2 | 53,423; 94; 1,686 | 43,952; 109; 1,676 | 824,851; 350; 6,873 |
| 3 | 53,142; 1,410; 1,610 | 43,387; 1,489; 1,696 | 765,655; 5,427; 6,330 |

A SIGTERM of the whole cluster lost none of 9,005 reads that preceded it, in each run.

`live_rows` equalled the sum of `count` for 120 tenants. The one with the large collections was 193 too high in run 1, with no unindexed operation: the stated error was wrong. A row that is deleted and added
again has a new insertion offset and no tombstone, so the manifest counts it twice. The figure is now `unmerged_operations`, and includes the newer indexed segments. In runs 2 and 3 the excess was 154 and 208, with bounds of 154 and 212.
