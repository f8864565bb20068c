# Delete by filter

## Problem

Up to 49a45f1 the log held the filter, and every fold evaluated it at the delete's offset. That was atomic without any lock, and had two faults.

- With `limit`, the receiving node chose the IDs by an earlier read, and the fold removed those that still matched. Concurrent deletes chose the same
  IDs. Of 16 deletes with `limit: 10`, nine returned `deleted: 0` while 930 rows matched.
- A filter of a few hundred bytes could take minutes. Until its fold ended the collection answered nothing, and its flush retained the shared WAL.

## Options

| Option | Verdict |
|---|---|
| Log the limit with the filter | Partitions fold separately, so they cannot agree on the first matches. The slow fold remains |
| Log the IDs of a read, unconditionally | Chroma's behavior. It deletes a record that stopped matching in between |
| Log the IDs, and let the fold evaluate the filter on rows written since the read | Segments have no write offsets, and the cost is the filter times the concurrent writes, not the operation's size |
| Log only cheap filters | No filter is cheap for every collection: one equality can match a million dead rows, and each of 100,000 logged deletes pays again |
| Append the IDs if the head is unchanged, and otherwise retry | Any steady writer starves it |
| Block writes during the whole evaluation | A filter of 5 s blocks them for 5 s |
| **Try optimistically; after a conflict, block writes and evaluate only the changed records** | Chosen |

A read does not report its offset, and need not. The matches are right for every ID that the log does not name between the head before the read and
the conditional append, and every ID that it names is read again. So no message between query nodes changed.

The first version compared the head in `Apply`. A replica of 49a45f1 would have refused that command while newer ones applied it, so a rolling upgrade
could have made them diverge. The leader now compares in `Admit`, while the collection has no append in flight, and logs an ordinary append.
The price is that writes stay blocked until that append is applied.

## Cost of blocking writes

Each client adds a record and deletes it by an equality filter, all in one collection, through two query nodes. Three alternated runs of 4 s on a
shared machine with a load average of 80 to 130.

| | 49a45f1 | Resolved IDs |
|---|---|---|
| One client: median delete, ms | 28, 14, 17 | 18, 16, 17 |
| 64 clients: deletes per second | 529, 880, 934 | 430, 424, 427 |
| 64 clients: median write, ms | 23, 18, 16 | 33, 30, 34 |

So heavy contention on one collection halved the rate. Concurrent deletes of a node already share one reservation and one append; that was not timed
by itself. A delete that matches nothing, the most common one from frameworks, never reserves.

## Commuting deletes

[Conflict keys](conditional-writes.md) have since replaced this mechanism.

| Option | Verdict |
|---|---|
| Shorten the reserved section, by evaluating changes from the log alone | Not built. It still takes two commits, and two nodes alternate: eight rounds per add and delete, against four |
| Log the IDs with the filter, which the fold checks again | A record that starts to match in between survives, although a reader can have seen it beside the removed ones |
| **The leader compares the delete with the batches since its read** | Chosen. Four rounds, and no write waits unless it conflicts |

The leader copies a collection's small batches for one second after a delete's first command. Admission order is not log order, so a later
append is compared with the deletes in flight too. The comparison is bounded at 512 KiB per admission, and anything beyond it is a conflict.

`tools/isolation -loads concurrent-deletes` on 4 cores of an idle machine, three alternated runs of 4 s: 1,880, 1,860 and 1,930 deletes per
second at 49a45f1, and 3,680, 3,360 and 3,280 now. The two commits differ in more than this change.

## The exception

The IDs of 10 million records are 370 MB, which cannot be logged within a request's deadline, and such a delete used to succeed. A delete of more than
65,536 records still logs its filter if that has at most 16 terms and no regular expression. Its fold runs detached from any reader.
Other filters at first got 413 above 256 MiB of IDs. They are now logged above 32 MiB: the read has just evaluated them within a deadline,
and each such fold removes at least that much data.
A set of insertion offsets would be compact for every filter, but is a new stored operation that each partition and each pipelined flush
would have to receive whole. It was not built.
