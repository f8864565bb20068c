# Immutable table versions

## Problem

Most queries follow a write of a few records, and some scan for milliseconds or wait for the object store. A
read-write lock would put every write, and the queries behind it, after the slowest scan. A large table also
receives a new manifest every few seconds during a bulk load.

## Decisions

**Readers take an immutable version.** Memtables only append, so a snapshot is a few slice headers. Dead rows are
a bitmap that is copied on write in 2 KiB pages; copying it whole would cost 512 KiB per write at 4 million rows.
Overwriting 4 records costs 13 to 23 us at 100, 1,000 and 1 million rows (shared machine).

**Earlier offsets use an undo list.** A version per batch for 10 s would retain a bitmap page per overwrite. A
read at an earlier offset instead cuts each memtable by write offset, and restores the rows removed later.

**A manifest is applied in place.** Building a second table would read the tail from the log and encode it again.
The table keeps its memtables and a log of deleted IDs, and replays both against the new segments only. A small
table bounds that log, and skips a manifest older than what the log still covers.

**Small segments are copied into the memtable.** A load of 100 rows then costs 180 us instead of a checksum. In
exchange the table has one part, frees dead rows by itself, and never reads another manifest.

## What failed

**Rewriting any memtable that is a third dead.** After a manifest change, the memtable at the boundary usually
qualifies. The query service's bulk-load benchmark showed one write stalled for 35 to 55 ms after each change.
Now only memtables with a few thousand remaining rows are rewritten.

**Replaying all concurrent writes under the writer lock.** The download of a merged segment takes seconds, and
every record written meanwhile was looked up in every segment while the lock was held. The replay now runs three
times without the lock first, and reused segments take their bitmaps from the newest version.

The two changes were measured together, on an overloaded machine, so their separate gains are unknown. The
manifest-change benchmark took 38, 86 and 125 ms before, and 5.7, 6.4 and 7.8 ms after.

**Prefetching result rows** 16 at a time before encoding them. Three alternating runs:

| | Without | With |
|---|---|---|
| Filtered search, 100 rows | 26.5, 27.0, 25.8 us | 23.2, 22.9, 26.1 us |
| Filtered search, 1,000 rows | 110, 71, 95 us | 119, 103, 114 us |
| Get a page, 100 rows | 27.0, 26.9, 27.7 us | 29.0, 28.9, 28.6 us |

There was no consistent gain, so it was not kept.

**A goroutine per segment, always.** For local bytes the goroutines cost more than the work. With the inline path
of `LocalFetcher`, a merge of 4 rows went from 50 to 24 us.

## Can the tests fail?

Thirteen faults were inserted one at a time, among them dropping tombstones, resolving against the inputs only,
not replaying deletions, and losing the insertion offset. The tests caught eleven. Two survived: changing a bitmap
that a reader holds, and installing a manifest after the deletion log was cut. Each now has a test that fails
without its guard.
