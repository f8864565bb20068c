# Packs against one object per collection

## Problem

Each flush and each merge of a small collection needs somewhere to put a few kilobytes. S3 charges per PUT, but a shared object
cannot be deleted until its last segment is dead.

## Measurement

`TestAgentTrafficAmplification` runs the real shard and compactor in virtual time: 3,000 collections, 200 records/s in bursts, Zipf 0.9,
384 dimensions, one hour of warm-up and one measured hour (722,677 records), no deletion delay. That is a thousandth of the
main workload's small collections, in one shard. `Config.MaxPackCollections = 1` is the alternative.

| Layout | PUTs per million records | GETs | Write amplification | Space amplification |
|---|---|---|---|---|
| One object per collection | 10,907 | 10,604 | 2.30 | 1.10 |
| Packs, rewritten from 10 minutes of age | 1,204 | 13,229 | 3.11 | 1.36 |
| **Packs, from 20 minutes** | 1,093 | 12,108 | 2.79 | 1.47 |
| Packs, from 30 minutes | 1,036 | 11,514 | 2.71 | 1.60 |
| Packs, from 60 minutes | 930 | 11,280 | 2.58 | 1.90 |

Extrapolated to 200,000 records/s at $0.005 per 1,000 PUTs and $0.0004 per 1,000 GETs: packs need 220 PUTs/s and $180 a day, and single
objects 2,200 PUTs/s and $1,020 a day. Packs cost a fifth more bytes written and a third more stored. A cold load is the same range GETs in
both layouts. At a higher rate per shard packs are fuller, so the simulation should overstate their PUTs. The default deletion delay adds ten minutes of
written bytes to either layout.

## On a running cluster

Commit fe3a0e1 made the alternative a flag, `--max-pack-collections 1`, and fc42554 removed it. Two clusters ran `agents` at scale and rate 0.003 side by side
on a shared machine, with one shard and default ages. Requests are per million records, from minute 19 to 30. Cold latency is from 2,000 queries
with empty caches afterwards.

| Layout | PUTs | GETs by compactors | GETs by the cache fill | Write amplification | Stored bytes per live byte | Cold p50, p99 |
|---|---|---|---|---|---|---|
| One object per collection | 9,210 | 8,870 | 9,090 | 1.87 | 1.5 | 32, 84 ms |
| **Packs** | 660 | 7,480 | 1,240 | 1.93 | 1.9 | 32, 84 ms |

At full load single objects would need 1,840 PUTs per second, $800 a day, against 130 and $57. The extra stored bytes of packs cost under $1 a day. Live bytes
are the row count times 1,900, and the stored bytes include the deletion delay. Pack rewrites had only begun, so the simulation's write amplification is the better estimate.

## What was wrong first

Rewriting every pack under half live from 10 minutes of age cost 1.2 of a write amplification of 3.9 (against 2.7 without packs, under the
policy of that time): it copied segments that a merge replaced minutes later. Two changes, each measured alone:

- If the segment to copy is most of a collection that needs a merge anyway, merge it instead: 3.38 to 3.11.
- Wait 20 minutes: 3.11 to 2.79, as in the table.

Coalescing reads across gaps of up to 256 KiB lowered GETs from 19,505 to 12,818 per million records, for 4% more bytes read. That is
less than expected: a collection's base segment is usually in a pack that no other member of its merge needs.
