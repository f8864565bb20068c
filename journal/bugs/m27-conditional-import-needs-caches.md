# M27 and M28: an import without `--merge` needed the query node's caches, and stopped after an expiry

**Found by** independent tests of [M11's fix](m11-repeated-import.md), by a model.

**Symptom.** With a disk cache of 64 MiB, an import of 1.5 million records failed after a million, and took 12 s with `--merge`. With a query cache of 64 MiB, 3 million took 189 s instead of 22 s (M27).
An import also stopped at a repeated ID once one of its own records had expired (M28).

**Cause.** A query node looks up each ID of `if_versions`, and plain upserts need only the log. The import recognized other writers by `total_ops`, which also counts expiries.

**Fix.** While it is the only writer, the import has no need for a lookup. Each batch is a transaction. It gets a read token, compares the collection's `write_count` with its own
count of operations, and commits with that token. The comparison excludes other writes before the token, and the commit those of its IDs after it, from the log alone. The same path now serves repeated IDs.

- `conditional/get` with `limit: 0` loads no records, and returns `write_count`. From `StateValidation`, a shard counts each collection's expiries, which that number omits.
- The comparison needs a moment without requests in flight. Concurrent requests share one token, and a request that loses its token to a flush repeats alone.
- After another client's write, new IDs get `if_versions` of 0 as before, and a repeated ID stops the import.

**Rejected.**

- An `add` needs no lookup, but after a concurrent write nothing shows whether it skipped a record.
- `indexing_status` for each batch would request indexing each time. Only a node of `7af6b8b` still gets that request.
- The import cannot recognize its own records by their versions, because a keyed write does not return its offset.

**Tests.** `TestImportWithoutOtherWritersReadsNoSegment` and `TestExpiryIsNoConflictForARepeatedID` fail without the fix. `TestImportKeepsAWriteBetweenItsTokenAndItsCommit`,
`TestExpiriesAreCountedFromStateValidation` and `TestMoveKeepsTheExpiryCount` cover its parts. They replace the script, in which the 1.5 million records took 11 s, with and without `--merge`.
On three servers, 900,000 lines with repeated and expiring IDs were imported at `--concurrency 4`, beside about 100 expiries. Every lasting record had its last line's value, also in a run that killed each server in turn.

**Cost.** One more request per batch, and 4 stored bytes per collection that has had an expiry. Seconds for 500,000 records of 96 dimensions that fit the caches, in one run each on three cores:

| `--concurrency` | Before | After | `--merge` |
|---|---|---|---|
| 1 | 7.5 | 7.4 | 7.1 |
| 4 | 10.6 | 6.9 | 5.5 |

**Open.** After another client's write, only a lookup can tell whether an ID exists (`TestKnownIssueImportBesideAnotherWriterReadsSegments`). A commit also looks its IDs up if an expiry follows its token.
Below `StateValidation`, an expiry still counts as a write.

## Expiries during every attempt

An independent test of writes, by a model, imported repeated IDs whose records expired one after another, with paced commits and a reader. An expiry conflicted with each of the six attempts, and the import stopped with "another client has written".

A write with a repeated ID, or a delete, now repeats until `--retry-timeout` while `write_count` equals the import's own count, and its error then names expiries and flushes. `TestExpiriesDuringManyCommitsAreNoConcurrentWrite` fails without that.
The script passed 5 of 5 runs, at `--compaction-rate` 500 to 2,000. The cost is that the import's other requests wait during each attempt.
