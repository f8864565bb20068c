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
