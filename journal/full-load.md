# The full load on separate machines

## Problem

`agents` at scale 1 and rate 1 is 3 million collections, 267 million records, 200,000 records/s and 50,000 queries/s. The goal is
p99 50 ms on at most 96 server cores. Nothing above 4% of it had run.

## The machines

Virtual machines with 4 GiB per core and 24 GB of usable disk, connected by user-space tunnels with a 2 ms round trip. The tunnels run
on the nodes' own cores. In a rehearsal at 4,000 queries/s, five 2-core log nodes were at 100% while logvec used 0.6 cores of each, and a
pair of nodes carried 40 to 240 MB/s. Single nodes lost up to 49% of their time to the hypervisor. 96 cores could therefore not carry the
traffic, so the cluster had 224: 24 log nodes of 3, 32 query nodes of 4 and 12 compactors of 2, beside 44 object stores and 8 generators.

## What happened, in order

| Step | Observation | Consequence |
|---|---|---|
| Creation | 3 million collections in 71 s, 42,000/s | |
| Load of the small collections | About 300,000 records/s, until one log node behind a 55 MB/s link held 242 MB of commands. Its writes waited the whole 10 s, and closed-loop loaders collected on it | A leader now refuses writes behind a queue of 1.5 s, and [slow leaders yield](slow-leaders.md). The node was killed and drained under load |
| | The loader gave up after 5 minutes of errors | `logvec bench --resume-load` |
| Load of the 50 million | 17,000 to 28,000 records/s once alone, bounded by the backlog limit and the leader's link; about 50 minutes in all | Not fixed |
| Large collections alone, 1,000 queries/s, after a restart | Hedges loaded second and third copies of each partition. Most queries got 429 for 70 s; then p99 was about 250 ms | Hedges no longer load large partitions |
| Everything, 45 s | About 5% of the large queries were answered, while query nodes used 57 cores. Any partition with a full scan queue refused a query on which the others had already worked | A coordinator admits 128 searches at once. 14% were answered over the next ten minutes, and query nodes used 43 cores. One run each, and other changes landed between them |
| Everything, 10 minutes | [Figures](../docs/performance.md#full-load). One query node with a slow host refused most of its requests, and was stopped after 80 s. Another then did the same | The generator sent a failed node's whole share to the next one; it now spreads it |

## What limits it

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

## Next

Budget a query node's heap and its mapped segments together. Keep no standby of a large partition when the disk cache is short. Give
each node fewer, larger partitions of one collection, so that a query makes one call per node and more queries share a pass.
