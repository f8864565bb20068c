# Packs against one object per collection

## Problem

Each flush and each merge of a small collection needs somewhere to put a few kilobytes. S3 charges per PUT, but a shared object
cannot be deleted until its last segment is dead.

## Measurement

`TestAgentTrafficAmplification` runs the real shard and compactor in virtual time: 3,000 collections, 200 records/s in bursts, Zipf 0.9,
384 dimensions, one hour of warm-up and one measured hour (722,677 records), no deletion delay. That is a thousandth of the
main workload's small collections, in one shard. `Config.MaxPackCollections = 1` is the alternative, and stays as a switch.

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

## What was wrong first

Rewriting every pack under half live from 10 minutes of age cost 1.2 of a write amplification of 3.9 (against 2.7 without packs, under the
policy of that time): it copied segments that a merge replaced minutes later. Two changes, each measured alone:

- If the segment to copy is most of a collection that needs a merge anyway, merge it instead: 3.38 to 3.11.
- Wait 20 minutes: 3.11 to 2.79, as in the table.

Coalescing reads across gaps of up to 256 KiB lowered GETs from 19,505 to 12,818 per million records, for 4% more bytes read. That is
less than expected: a collection's base segment is usually in a pack that no other member of its merge needs.
