# A bulk load on slow links

## Problem

30,000 records per second are 57 MB/s. Two of the test machines carry about 50 MB/s, and the links of a cell also carry all of its requests.

| Transfer | On one link at first, MB/s | With relays, which [staging](#staging-replaces-the-relays) has replaced |
|---|---|---|
| Leader to each follower | 57 | Striped over the direct link and six relays |
| Followers to the draining compactor | 29 | The same; none on a follower's machine |
| Follower to the view of an unpartitioned collection | 57 | The same; none beside a replica |
| Gateways to the leader | 57 divided by the gateways in use | The same |

## Options for replication

| Option | Verdict |
|---|---|
| A chain through one follower | Halves what the leader sends, but each link still carries 57 MB/s. Not built |
| A dedicated shard | The same links. With ten shards per node, the load already shares its log with only one collection in 180. Not built |
| Compression | Vectors are 80% of the bytes, and lose at most 17%. Not built |
| One collection's log on several shards | A batch would no longer be atomic without a transaction. Not built |
| Stripes through nodes of other cells | Built, and removed in f0b6d23 |

`TestBulkLoadExceedsTheBandwidthOfOneLink` ran nine real log nodes in virtual time, with links of 50 MB/s, a round trip of 3 ms and no other load.
The figures are from the last of its two seconds. **They model the links only: not the CPU, the disks, or a limit per machine.**

| Version | Leader sends, MB/s | Busiest link | Each relay sends | Slowest small write in that shard, ms | Slowest batch, ms |
|---|---|---|---|---|---|
| Direct | 100, saturated | 50 | | 358, and growing | 367 |
| Stripes for each follower (34c9d0f) | 114 | 17 | 16 | 22 | 64 |
| **A relay copies a stripe to both followers** | 65 | 11 | 16 to 20 | 22 | 64 |

A relayed byte crosses two links, which a cloud may charge twice, so relays are used only after a stripe has waited 15 ms for the direct link. On links of 1 GB/s
nothing is relayed. A cluster of one cell has no relays.

On separate machines, with two cells beside other traffic, the leader's machine sent 109 MB/s in all, a follower's received 82, and two of the three relays
forwarded 19 and 23 MB/s. No batch failed. That was one run, with no comparison without relays.

## Striped reads: removed

Commits b4b6134 and 25590a8 had each follower send half of every page to an unpartitioned view. It showed no gain: on servers that view is beside a replica until
the collection splits. On one machine it added a copy, and a wait for the slower follower, to the path that limits an unthrottled load
([bulk-flushes.md](../decisions/bulk-flushes.md)).

## Staging replaces the relays

With relays, 20 million records at 30,000/s had a query p99 of 301 ms, and the leader's machine sent 153 MB/s. Every byte still left the leader,
and each Raft entry, with the small writes behind it, waited for a transfer.

Each replica must receive 57 MB/s, but the bytes already arrive spread over all gateways. So the gateway now sends a batch to all three replicas, and then
proposes it by reference. The leader cuts the body out of its append, and the follower puts its own copy back before Raft sees the message. A follower without the
body has lost a message, which Raft repairs. No stored format and no safety argument changes.

| MB/s at 30,000 records/s, 11 gateways (computed) | Relays | Staging |
|---|---|---|
| The leader sends | 65 to 114 | 0 |
| A link within the cell | Up to 17, plus its gateway's 5 | Its gateway's 5 |
| A gateway sends, with the pushed batches | 10 | 21 |
| A follower sends to the compactor | 29 | 29 |

| Other option | Why it was not built |
|---|---|
| Payloads in other shards or in the object store, with a reference in the log | It changes retention and formats, or puts the object store on the write path |
| Followers wait for a body that the leader has omitted optimistically | It saves one round trip of a write that takes 130 ms, and makes the shard's small writes wait for transfers again |
| Moving other shards off the leader; readers at followers | The leader is now the cell's least loaded sender |

In the virtual-time test, now with one cell, the slowest small write takes 9 ms instead of 22, and the slowest batch 47 instead of 64.

### On separate machines

3 servers of 6 cores, 8 pool servers of 4, and 2,500 queries/s of other tenants. One run per row. Other changes landed in between, and the first row had other machines.

| Version | Leader sends, MB/s | Coordinator's barrier p50, ms | p99 per 5 s in the pool, ms | Before the pool |
|---|---|---|---|---|
| Staging, with [bounded bytes in flight](../decisions/transfer-pacing.md#large-requests-between-nodes); 90 s | 79 | 11 to 16 | 40 to 203 | 30 s, at 138 to 362 |
| Flushes stay on the followers; concurrent barriers; 70 s | 31 | 6 to 8 | 24 to 74 | 32 s, at 90 to 905 |
| [Early split](../decisions/large-collection-pool.md#splitting-before-the-first-flush); clustered; 670 s | 57 | 10 to 14 | 33 to 811 | 10 s, at 88 to 135 |

In the first run half of the flush's reads went to the leader, in bursts of 16 MB: eight concurrent pages made each follower look slow.

**The clustered run failed,** with a p99 of 221 ms and 28,400 records/s (four times one generator's). Two servers lost a quarter and half of a core to the hypervisor. It showed three faults.

| Observation | Change |
|---|---|
| Pages alternated between the followers. Reading took 3.5 of a flush's 4.5 s, presumably on the slower link, and the writers were paced | A page goes to the connection that has just become free |
| Owners waited for pushed batches, at a p99 of 25 to 414 ms. Those expired after 3 s, which is also the longest pacing delay | They last 10 s, and a large batch is appended only once its owners have it |
| One follower fell behind until it needed snapshots, and leadership changed at least ten times. The inferred cause: after a staging timeout of 250 ms it got 3 s of batches from the leader, over one link | The timeout is 1 s, and affects only that batch |

With those changes (c8181b2), on other machines, 20 million uniform records loaded at 29,941/s without a failure. Both followers got 58 MB/s by staging, and the leader sent 42.
Other tenants had a p99 of 36 ms. **The collection's p99 was 97 ms, which still misses 50.** That run had no per-query timers, so the cause is unknown: 99% of the leader's
barriers took under 32 ms. Flushes took 3.7 s on the busiest compactor, and the backlog reached 235,000, so writers were paced at times.
Not tried: sending a batch's offsets with the barrier instead of through its gateway, and pacing the compactor's uploads.

A follower that is more than 128 MiB behind still catches up only over its link to the leader. If that link is slower than the load, it stays behind until the load ends.

### Refused writes were staged first

With 1,000 retrying writers on one cell, the leader refused 814 writes/s, and its followers received 100 MB/s and wrote 30. A client now asks the leader first, and waits without
sending while the queue is 0.5 s behind. That costs a round trip per large write. It is tested in virtual time only.
