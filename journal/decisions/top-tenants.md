# Finding the top tenants

One tenant's `$regex` queries raised the latency of others, and no metric, page or log named it. A label per tenant would add 40,000 series to each node.

| Question | Chosen | Rejected |
|---|---|---|
| The summary | Space-Saving in 256 sets of 8 entries, each with a mutex | A map of all active collections, which allocates and has no bound |
| Which requests are recorded | All slow, expensive and refused ones, and one in 16 of the rest: 30 to 43 ns with one tenant, 60 to 101 ns with 40,000 | All: 155 to 172 ns and 451 to 606 ns, and every request of a busy tenant takes one mutex |
| How totals reach the operator | The command and the page call each query node | Heartbeats, which would send names to the system shard from every node while nobody reads them |
| CPU time | The scheduler's measurement of long computations, added to the request when a Meter stops | Two more clock reads for each short computation |
| The order by latency | The time in requests of 100 ms or more | The total time, which lists the busiest tenants; the mean, which lists those with one cold query |

The times are the range of three runs of `BenchmarkRecordRequest` on one thread of a busy machine. One profile of `BenchmarkRequest` had none of its 501 samples in the accounting.

The first version sampled at every rate. After ten requests to a new cluster, `logvec top --sort requests` was empty, and
tenants with 16 requests showed 1 to 49. A node now records its first 4,096 requests of each period exactly.

The summary cannot serve billing: it samples, evicts, and ends with its process.
