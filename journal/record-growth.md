# Records that grow, and merges that copy

`update` and `upsert` merge metadata. Each request is limited to 40 MiB, but the merged record is not.

## No limit on the merged record

The log does not look records up, and no logged operation may fail when it is folded.

| Option | Why not |
|---|---|
| Ignore a merge that exceeds a limit, or let it replace the old metadata | Deterministic, but it silently loses acknowledged data |
| Read the record before each write | Adds a barrier, and on a cold collection a fetch, to every write. Concurrent writers still pass it together |
| Track sizes per ID in the shard | State per record on the log nodes |

So the limit is stated, not enforced. A record grown to 288 MiB by nine updates answered `get` with 413, and `get` without
metadata, `count`, reads of its neighbour and `delete` all worked. The query nodes peaked at 1.8 and 2.2 GiB and a compactor
at 1.5 GiB, because each update made a new copy of the row. `max_stored_bytes` is the only bound.

## One small request could exhaust a node

That experiment led to a worse case. A merge writes a whole new row, and a request may repeat an ID. One 50 KB request with
2,000 updates of a record that has a 1 MiB document allocated 2,000 rows. The limits allow 100,000 updates of a 16 MiB
document, and every node that folds the collection repeats the allocation.

The fold now combines consecutive merges into a row that inherits 4 KiB or more, and writes the row once. A table that keeps
history combines only within one batch, because reads see each batch boundary. Smaller rows pay one comparison.

| That request, then `count` (one run each, shared machine) | Peak RSS of a query node | Time of `count` |
|---|---|---|
| Before | 2,075 MiB | 9.1 s |
| After | 64 MiB | 0.017 s |

Sharing inherited documents between rows was the alternative. It does not help metadata, which a merge always rewrites.

Still open: merges that are not combined cost one row copy each, and superseded rows are reclaimed by count, not by bytes.
1,000 separate updates of that record, each followed by a read, peaked at 331 MiB. A tenant that interleaves updates of very large
records with deletes by filter, or sends them to a partitioned collection, can still use far more memory than it sent.
