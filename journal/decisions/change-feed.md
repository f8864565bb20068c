# The change feed

## Problem

A copy that pages through `get` misses deletions: a user's change of the embedding model resurrected 17 of 246 deleted rows. A feed must report every deletion for an hour after a cursor, or refuse
the cursor. But a merge from offset 0 drops its tombstones, a deleted ID must leave within `--purge-age`, and most collections never have a consumer.

## Options

Only the last was built, so the comparison is by design.

| Source of deletions | Why not |
|---|---|
| The log | It has operations instead of effects, and consumers would block its truncation |
| Tombstones for an hour, in every collection | One more rewrite of each collection with a delete. A first copy that takes over an hour could never finish |
| A cursor delays merges from offset 0 | Keeps whole deleted rows, and blocks the merges after a split |
| **A cursor holds its offset in the shard, and merges keep the tombstones from there** | Two more quorum reads per page, and one command per 15 minutes |

- Holds are combined per period of 15 minutes, so the state does not grow with the consumers. A period also records the head offset at its start. That dates the retained tombstones, and so schedules their purge.
- A job gets its retained offset in the command that acquires it. A page checks its cursor after the read, so no pause or clock can shorten it.
- The hold before the read exists for the date. Without it, a write between the read and the hold would date the new cursor from the previous poll, which can be a whole cursor age earlier.
- A random feed ID in the cursor replaces a restore ID. A restore and an accepted loss drop all holds, which invalidates the cursors whose offsets they reuse.
- The first pages are in insertion order, not write order. A segment of an earlier release gives all its rows one write offset, and a node that folded them from the log gives the true ones, so pages from two nodes would skip rows.
  Changes start at the head of the first request, from which every offset is exact.
- A small view drops its deletions to save memory. A cursor behind them is served from a temporary table, as an old read token is. Keeping them in every view would cost all collections memory.

## Cost

[The guide](../../docs/guide/change-feed.md#measurements) has the times. A page of changes scans the write offsets of the segments that end after its cursor, so a consumer that keeps up reads only the newest ones.
Tombstones are sorted by ID, so a page within one deletion of 400,000 rows needs one binary search instead of their IDs.

## What went wrong

The job's reply first lacked the retained offset, so merges dropped everything. The model test failed for all three shapes, but the retention test passed for a partitioned collection, which had not merged yet. It now requires one segment per partition.
The simulation detects that defect in 4 of 76 runs.

Retained tombstones first counted toward the storage quota, so a tenant with long IDs could not free it by deleting. Ending the holds at the quota would break the promised age of a cursor.
The segment writer now reports their size, which the usage omits. It stays bounded, like other deleted data, by the purge age.
