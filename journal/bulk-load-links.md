# A bulk load on slow links

## Problem

30,000 records per second are 57 MB/s. Two of the test machines carry about 50 MB/s, and the links of a cell also carry all of its requests.

| Transfer | On one link before, MB/s | Now |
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
| **Stripes through nodes of other cells** | Chosen |

`TestBulkLoadExceedsTheBandwidthOfOneLink` runs nine real log nodes in virtual time, with links of 50 MB/s, a round trip of 3 ms and no other load.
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
([bulk-flushes.md](bulk-flushes.md)).
