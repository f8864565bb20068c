# Records that grow, and merges that copy

`update` and `upsert` merge metadata. Each request is limited, but a merged record was not. At 4 GiB its 32-bit length would
overflow, and well before that it would exhaust every node that folds it.

## Limiting the merged record

The log does not look records up, and no logged operation may fail when it is folded.

| Option | Verdict |
|---|---|
| Ignore a merge that exceeds a limit, or let it replace the old metadata | Deterministic, but it silently loses acknowledged data |
| Read the record before each write | Adds a barrier, and on a cold collection a fetch, to every write |
| Track sizes per ID in the shard | State per record on the log nodes |
| State the limit without enforcing it | The first version. `max_stored_bytes` was the only bound, and it is optional |
| Refuse every merge once a segment has an oversized record | Bounded, but the collection would stay unwritable after the record is deleted, until a merge |
| Read before the write, only once a segment has an oversized record | Chosen |

The segment writer sees every row, so it sets one bit in the manifest entry. While an entry has it, the shard answers an
upsert or update with `CheckRequired`. The gateway then reads the records, refuses the write if one would stay above
16 MiB without shrinking, and otherwise repeats it as a checked append. Other collections pay one comparison.

The limit is late but bounded. A row in a segment without the bit is within 16 MiB, and whatever was merged into it since is
in the backlog, so no row exceeds 16 MiB plus `--max-backlog-bytes`. Checked writes that race pass together, within the same bound.

One client that added 15 MiB per request was stopped at 390 MiB, with default settings. `count`, `delete` and a new upsert
then worked. The query nodes peaked at 3.2 and 2.4 GiB and a compactor at 1.2 GiB (one run, shared machine). A lower
`--max-backlog-bytes` narrows that window. Checking every write that has large metadata would not: many small ones grow a row as far.

## One small request could exhaust a node

A merge writes a whole new row, and a request may repeat an ID. One 50 KB request with
2,000 updates of a record that has a 1 MiB document allocated 2,000 rows. The limits allow 100,000 updates of a 16 MiB
document, and every node that folds the collection repeats the allocation.

The fold now combines consecutive merges into a row that inherits 4 KiB or more, and writes the row once. A table that keeps
history combines only within one batch, because reads see each batch boundary. Smaller rows pay one comparison.

| That request, then `count` (one run each, shared machine) | Peak RSS of a query node | Time of `count` |
|---|---|---|
| Before | 2,075 MiB | 9.1 s |
| After | 64 MiB | 0.017 s |

Sharing inherited documents between rows was the alternative. It does not help metadata, which a merge always rewrites.

## Dead copies were reclaimed by count

Merges that cannot be combined, because a delete by filter or a partition's history separates them, still cost one copy each.
A memtable was rewritten only when a third of its rows were dead, and a compaction never rewrote one. So 5,000 small rows
beside one large row let its copies accumulate.

Memtables are now also rewritten when unreadable rows are half of their bytes and at least 64 MiB, in compactions too. A
partition gives up its history above 128 MiB, which makes a concurrent read retry. With 300 separate updates of an 8 MiB
document, a query node peaked at 401 MiB instead of 2,534 MiB (one run each).

Those limits at first counted only documents and metadata. Repeated updates of 1,100 rows with wide vectors then left a dead copy of every vector per
round, without bound. They now count vectors too.

## Updates of many large rows

An update of many distinct large rows copied all of them, although the backlog counts only the update's own bytes. A value of 4 KiB or more now lies outside
the arena, and a row that inherits it refers to the earlier row's copy, or to the segment. Copying such values when their segment is replaced would have been
simpler, but a steady stream of updates would then end with every document on the heap again. They are looked up in the new segment instead.

| Six metadata updates of 40 documents of 15 MiB (one run each, shared machine) | Anonymous memory of the owner | Size of the view | `count` after an update |
|---|---|---|---|
| 49a45f1 | 1,954 MiB | 675 MiB | 0.33 to 1.04 s |
| Shared values | 518 MiB, with the buffers of the load | 135 MiB | 0.01 to 0.49 s |

That left the vector, and metadata that an update changes. Such a row now holds a reference to the earlier metadata and the combined patch,
which each read merges. A patch is idempotent, so it also applies to the value in any later segment. A vector of more than 1,024 dimensions has
its own chunk in a `Set`, and that chunk points into the segment. The threshold for sharing fell to 1 KiB, so an update copies at most 7 KiB
per row, plus the vector's codes. In `TestSmallUpdatesShareLargeValues` the table grew by 15.7 MB before, and now by less than 0.4 MB.

Counting the inherited bytes in the backlog was the alternative. The log does not know them, and one atomic request can name 1.5 GB.
The merge still reads the whole metadata for the key columns, so the fold is charged to its tenant.
[e1-repeated-id-updates.md](../bugs/e1-repeated-id-updates.md) and [e6-grown-record-copies.md](../bugs/e6-grown-record-copies.md) remove further copies.

## Undone: a check before the compaction

For Q17, the gateway counted the metadata that it had merged into each record, and read the record above a threshold. At 16 MiB, it refused 61 of 64 growing updates of 15 MB, and the peak fell to 1.0 to 1.4 GiB, which updates without growth almost reach too.
But an import then failed on the export of an oversized record (`TestExportOfMergedRecordIsImported`). At 256 MiB, the largest record that an export can have, it accepted 17 updates, as many as without it.
