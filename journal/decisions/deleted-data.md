# Removing deleted data and its tombstones

## Problem

`--purge-age` covered only the object store. `TestDeletedDataLeavesEveryDisk` writes random markers into records, collection
names and metadata, waits until each has been seen in every kind of storage, deletes them, and searches all data directories.

| Storage | What kept the data | Fix |
|---|---|---|
| WAL | Retention was five minutes whatever the purge age | At most a quarter of the purge age |
| Checkpoint store | Pebble keeps a deleted value until a compaction reaches it, which on a quiet node is never | A full compaction every quarter of the purge age, if anything changed |
| Disk caches | An age limit that started again with each read | The segment feed of [cache-fill.md](cache-fill.md) |
| Results kept for retries | They expire only when the shard applies another entry | The catalog's leader logs an empty command 20 s after such a result |

The first three were found by reading the code. With them fixed the test still failed: the name of the deleted collection was
in the stored reply to its own deletion. It passes 25 s after the deletions with `--purge-age 8s`; the retry window sets that time.

The full compaction is proportional to the collections. It is the one periodic exception to I12, because an LSM tree cannot
erase a value more cheaply. Deleting by key range would compact as much, since IDs are random.

## Tombstones

A shard kept the ID of every deleted collection, because a paused client may send its create at any later time. Expiring them
by age would make safety depend on a clock. The catalog already numbers its intents, so a delete now carries the number below
which all intents have been executed, and a create the catalog's number at a time when it held the collection. A create that is
not above that bound has been executed once, so an absent collection means a deleted one, and its tombstone can go.
`internal/shard/tombstones.go` has the argument. What remains is the last few deletions per pair of shards. The collections of a
deleted database need no tombstones of their own. Those of databases and tenants still never expire.

## The backlog that stayed for an hour

Merging a small delta into a large base waits up to an hour, and `num_unindexed_ops` counted it all that time. Not counting
deltas would have changed the meaning of the field, and a shorter wait raises write amplification from 3.4 to 4.5
([merge-policy.md](merge-policy.md)). A request for `indexing_status` now makes that one collection's merge due, so only
collections that someone watches pay.

## Marker search in checkpoints

`TestDeletedDataLeavesEveryDisk` failed once because block compression had split a marker. It now decodes the checkpoint tables
([independent-check.md](../measurements/independent-check.md#two-late-commits)).
