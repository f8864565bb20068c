# The full load on separate machines

## Problem

`agents` at scale 1 and rate 1 is 3 million collections, 267 million records, 200,000 records/s and 50,000 queries/s. The goal is
p99 50 ms on at most 96 server cores. Nothing above 4% of it had run.

## The machines

Virtual machines with 4 GiB per core and 24 GB of usable disk, connected by user-space tunnels with a 2 ms round trip. The tunnels run
on the nodes' own cores. In a rehearsal at 4,000 queries/s, five 2-core log nodes were at 100% while logvec used 0.6 cores of each, and a
pair of nodes carried 40 to 240 MB/s. Single nodes lost up to 49% of their time to the hypervisor. 96 cores could therefore not carry the
traffic, so the cluster had 224: 24 log nodes of 3, 32 query nodes of 4 and 12 compactors of 2, beside 44 object stores and 8 generators.

## The first run

| Step | Observation | Consequence |
|---|---|---|
| Creation | 3 million collections in 71 s, 42,000/s | |
| Load of the small collections | About 300,000 records/s, until one log node behind a 55 MB/s link held 242 MB of commands. Its writes waited the whole 10 s, and closed-loop loaders collected on it | A leader now refuses writes behind a queue of 1.5 s, and [slow leaders yield](../decisions/slow-leaders.md). The node was killed and drained under load |
| | The loader gave up after 5 minutes of errors | `logvec bench --resume-load` |
| Load of the 50 million | 17,000 to 28,000 records/s once alone, bounded by the backlog limit and the leader's link; about 50 minutes in all | Not fixed |
| Large collections alone, 1,000 queries/s, after a restart | Hedges loaded second and third copies of each partition. Most queries got 429 for 70 s; then p99 was about 250 ms | Hedges no longer load large partitions |
| Everything, 45 s | About 5% of the large queries were answered, while query nodes used 57 cores. Any partition with a full scan queue refused a query on which the others had already worked | A coordinator admits 128 searches at once. 14% were answered over the next ten minutes, and query nodes used 43 cores. One run each, and other changes landed between them |
| Everything, 10 minutes | 46,000 queries/s and 185,000 records/s; 6% of the queries failed, among them 86% of the large ones, and the others had a p99 of 0.9 s. One query node with a slow host refused most of its requests, and was stopped after 80 s. Another then did the same | The generator sent a failed node's whole share to the next one; it now spreads it |

## What limited it

1. **The virtual machines.** At rate 0.7 nodes were 25 to 45% idle, with a third of their time in the kernel and the tunnels. At rate 1 a
   health check of a query node took 10 to 70 ms at the median. A query crosses four such hops.
2. **The caches were too small.** The disk caches held 700 GB, as much as the data, and the large collections' standby copies pinned twice their
   130 GB. Query nodes fetched 510 MB/s from the object store throughout. Their heaps took up to 15 of 16 GiB, which left little page cache
   for the mapped segments that the rerank reads. This is inferred from the metrics; no run with larger caches confirmed it.
3. **Fan-out.** A query on 50 million rows asks 32 partitions and then fetches the fields. Its latency is that of the slowest node.

The servers' own CPU time was not the limit: 64 cores for 96% of the offered load, and without most of the large scans.

## Wrong guesses

- That fewer, busier nodes would batch more. The cost per query hardly changed with the cluster's size (729 to 688 per core from 8 to 51
  nodes), because each pair of nodes has too little traffic to batch in any of them.
- That 20,000 rows with constant overwrites would stay in a few partitions. The split rule counted each overwritten row once per segment, so
  with a lagging compactor the fault runs' collections kept splitting: one query node held 2,228 views. That run's throughput fell to a third within five minutes, probably for this reason. The manifest
  now records overwrites (`TestOnlyInsertsSplitPartitions`).

## The second run

Before it, partitions got [one call per node and a faster scan](../decisions/query-partitions.md), a load [two writes per row](../decisions/bulk-flushes.md), and the heap a [budget](../decisions/query-memory.md).
The [figures](separate-machines-baseline.md#full-load) are from `d5b6c7c` with the query nodes of `30844af`, and those with faults from `1472285`.

**The floor.** A rehearsal with 3 log and 6 query nodes, at the per-node rate of the full load, had a query p50 of 21 ms and a p99 of 59 to 73. A bare TCP round trip took 3 ms at the median
and 10 to 14 at p99, and a query needs almost four. So about two thirds of the median is the network, and p99 50 ms needs idle nodes on these machines.

| Step | Observation | Consequence |
|---|---|---|
| Load | 208 million small records in 20 minutes, and 60 million large ones beside them in 33 | |
| | Leadership transfers paused writes, and one node's full WAL refused them | [Fixed](../decisions/slow-leaders.md#transfers-to-a-follower-that-lags) |
| | Two log nodes and a query node lost 40 to 73% of their time to the hypervisor | They were replaced or removed under load. A fourth, at 31%, stayed |
| The large collections alone | All of 1,000 queries/s were answered, on 45 cores | Each node has one or two partitions, so few queries share a pass: over 3 ns per row against 1.2 on two nodes |
| Everything | 2.7% of the queries failed instead of 6%, and 52% of the large ones instead of 86%. The p99 of the others was worse, 1.8 s against 0.9, partly because generators fell behind | |
| | Query nodes sent 7,400 hedges per second, their whole budget | A lost hedge now counts as ten |
| Again for 30 s, with that and `nice 15`, so that the tunnels run first | 876 hedges per second, and a TCP round trip of 10 ms instead of 14. As many queries failed | The hedges were waste, but not the limit |

A query node at full load spent 1.1 to 2 cores in logvec, 0.5 in the tunnel and about 0.6 in interrupts and to the hypervisor, and sent 12,000 packets per second. That is 9 per query and write, against
5.5 in the rehearsal: more peers mean less batching, and probably more bare acknowledgements. A third of logvec's time on one profiled node was large scans.

Another wrong guess: merges seemed to have starved for 13 minutes, because `logvec_shard_merge_lag_seconds` peaked at 800. The timeline showed single samples: a merge can enter the queue with a due time in the past.

## Cold bursts

The cluster loaded about 11,000 collections per second from the object store, whether 12,000 or 55,000 were asked for, with or without the fill, while query nodes used 45 to 51 of their 148 cores and the
object stores 9 of 50. That is the rate of the load limiter's floor: 37 nodes with 8 loads of about 27 ms each. The limiter lowers its capacity when a timer fires 3 ms late,
which a hypervisor can cause too. So three variants ran in turn on 3 query nodes and 4 object stores, with the same traffic per query node
(`logvec bench wake --scale 0.02 --small-only --rate 0.033 --wake-factor 4`, 800 cold queries/s, empty caches):

| Least capacity per core | Cold p50, ms | Cold p99, ms | Warm p99, ms |
|---|---|---|---|
| **2** | 510, 54, 67, 113 | 2,441, 1,557, 1,294, 1,204 | 51, 42, 41, 35 |
| 8 | 56, 79, 59 | 502, 1,507, 717 | 91, 50, 43 |
| 24, so no adaptation | 47, 70, 21, 283 | 114, 999, 113, 2,196 | 30, 56, 35, 53 |

The limiter is at most part of the cause: without it, two of four runs missed as well, and it is what [protects warm queries](../decisions/cold-loads.md) in a larger burst. It stays as it is.
Not examined: `wake` queries collections that were loaded together, so its GETs may concentrate on a few packs, and so on a few one-core object stores.

## Next

- Measure the object stores' own latency during a cold burst, and lower the load limit only when the process itself is using its cores.
- Place a large collection on as few nodes as its memory and rate need, so that more queries share a pass and fewer nodes set its latency.
- Fewer, larger nodes on a real network. The 24 GB disks forced 37 query nodes here.
