# Conditional writes

## Problem

Two agents that each incremented one memory 100 times, by a get and an update, ended at 121. The log looks nothing up, so it cannot compare a version or add to a number.
Delete by filter already had a conditional append, but only the leader's `Admit` checked it, whose order is not the log's, and it evaluated filters on copies of user data.

## Options

| Option | Verdict |
|---|---|
| Log the condition or the increment, and let the fold decide | The writer learns the outcome only by a read, and partitions cannot agree on an all-or-nothing result |
| A version per record in the shard | Billions of rows in replicated memory |
| Append only at an unchanged head | Any steady writer forces a reservation |
| Track key hashes after a command that precedes every read | Two commits and a barrier per write, above the target of twice a plain write. Not built |
| **Try at the unchanged head first; track hashes only after a conflict** | Chosen. A collection without contention stores nothing |

`Apply` decides. A history that is lost, full or discontinuous only causes conflicts, so backups, forks and a collection that changes its shard need not carry it.

The read does not return its offset. A hint of the head before it is a lower bound, and if no key was written from there to the append, every state in between gives the same batch.

**A transaction is one batch**, of format 2, with an operation per record. Several batches in one command would be atomic in the log, but a page of a barrier, a flush and a
fold can each end between two batches.

**An earlier snapshot** comes from a partition's 10 s of history, or from a temporary table of the segments and the log up to the token. History in every view would cost all collections memory.

## Measurements

`logvec up` on two cores of a shared machine with a load average above 100, WAL on its disk. One client alternates the requests on one of 1,000 records of 384 dimensions, 150 times. Medians in ms of three runs:

| | Upsert | With `if_versions` | Patch | Commit | A transaction's first get |
|---|---|---|---|---|---|
| Alone | 3.0, 2.8, 3.0 | 4.6, 3.8, 4.0 | 4.4, 4.1, 4.3 | 3.1, 2.9, 3.1 | 1.9, 2.0, 2.1 |
| Beside a closed-loop writer of another record | 3.3, 3.4, 3.3 | 5.1, 5.5, 5.5 | 5.1, 5.7, 5.5 | 3.8, 3.7, 3.3 | 3.8, 3.9, 4.1 |

That is 1.3 to 1.7 times a plain write for the two that read, whose floor is a barrier plus a commit. 64 clients that incremented one record got all 1,920 increments, at 126 per second and at most 0.85 s:
each takes a reservation. Combining the queued patches of one node would multiply that rate, and is not built.

`tools/isolation -loads concurrent-deletes` on 4 cores with tmpfs, three alternated runs of 4 s: 19,579, 31,471 and 26,750 requests before, and 29,474, 32,116 and 31,366 after.

## Wrong guesses

- **The groups of deletes could go.** Keys help only a filter that implies an equality. With 128 clients deleting by `$contains` beside 30,000 records/s, on two cores, groups answered all 1,293 requests.
  With a group length of 1, 163 succeeded and 211 failed, in one run each. The groups and their shared lookup stay, as later rounds of the same loop.
- **F16 would end.** Its cases are logged filters and patterns, which have no keys. The pattern case still failed 209 of 465 requests. [B61](../bugs/b61-deletes-beside-paced-load.md#with-conflict-keys) ended for equalities.
- **The records with the equality's value include the matches.** They are a second read, which can see a match already deleted. The simulation found two deletes that counted the same records, and a patch that counted a deleted one.

## Cost

The former comparison let a delete by a range or a substring pass an `add` that did not match. Such a delete now reserves after any concurrent write.
Below the cluster version the leader still compares the head in `Admit`, for any filter, and `Admitter`'s ordering contract stays for that.
