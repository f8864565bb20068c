# Q29: a commit and the feed of a collection in memory needed the object store

Found by an independent test of the core, by a model. In an outage of the store, a `get` of a small, flushed collection got 200, but these got 503.
Eight such requests also held all slots for earlier snapshots until their deadlines, so another tenant's read with a token got 429, although it needed no object.

| Request | Cause | Fix |
|---|---|---|
| The feed, after deletions | A small table dropped all deletions above 1/64 of its memory, and was then rebuilt from segments. The fill fetches those only after ten times `--flush-age` | A root view keeps the deletions from the compacted offset on, as a table with segments does |
| A commit that adds an ID, after any expiry or delete by filter | It reads the absent IDs at its token, which rebuilt the table too | A small table answers that read itself if none of the IDs has a row, or a deletion since the token |
| Another tenant's read with a token | One limiter served loads with and without the store | A load whose segments the disk cache lacks first takes one of 6 further slots, so 2 of the 8 remain |

An independent test of that fix, by a model, found two defects in `limitDeletionLog`:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With flushes stopped and IDs of 4,000 bytes, a node with a cache of 256 MiB used over 500 MiB | Only the backlog limit of 1 GiB bounded the kept deletions | A table drops them above 1 MiB | `TestKeptDeletionsOfASmallTableHaveAByteLimit` |
| A feed whose cursor preceded a flushed upsert got 503 | The log's start advanced to the compacted offset, even if nothing was dropped | It advances to the offset after the last dropped deletion, from which the log is complete | `TestFeedFromBeforeAFlushedUpsertNeedsNoStore` |

## Cost

A small table holds up to 1 MiB of the IDs of its unflushed deletions until its first write after their flush. They count for the cache's budget.
Each rebuild reads the manifest once more, and one tenant runs 4 rebuilds of uncached segments at a time instead of 6.

## What remains

These requests still rebuild the table, and get 503 in an outage if the disk cache lacks a segment:

- a read at a token from before the collection's last write, unless all its IDs have been absent since;
- a commit that would get 409, because an expiry or a delete by filter has removed one of its IDs;
- a feed or a commit whose cursor or token precedes deletions that the table has dropped: flushed ones, or over 1 MiB of unflushed ones.

The first two need the replaced rows, and the third all deletions of a cursor's lifetime, in the memory of every small collection. Fetching each segment at its flush
would cost a GET per flush and owner ([the fill](../decisions/cache-fill.md)), and would still miss an outage that starts between them. Neither was built.

## Tests

In `query`, `TestFeedOfUnflushedDeletionsNeedsNoStore`, `TestCommitBesideADeletionByFilterNeedsNoStore` and `TestEarlierTablesThatWaitForTheStoreLeaveSlotsForOtherTenants`
fail without their fixes. `TestKnownIssueEarlierRowsOfACollectionInMemoryNeedTheStore` shows the first and the third open case, and `TestKnownIssueFeedAboveTheDeletionLimitNeedsTheStore` the limit.
The finder's script got 200 for the feed and for the commit on real processes, in three runs each.

## Feeds of many long deleted IDs exceed the cache (Q17)

**Open. Found by** an independent test of the limit, by a model. Release `7af6b8b` has it too. No fix was tried, and no test shows it.

With the compactor paused, 55,000 to 120,000 IDs of 4,000 bytes were deleted, and four feeds ran at once. A node with a cache of 256 MiB reached 1,302 to 1,916 MiB, and all four got 503, in 3 of 3 runs. With short IDs it had 248 MiB, and they succeeded.
By reading, each feed rebuilds a table that keeps every deletion and reserves nothing for them (`view/earlier.go`).
