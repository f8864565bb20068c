# Q5: `$bm25` took three to four times the memory budget

**Found by** an independent test of reads and compaction, by a model.

**Symptom.** With a budget of 256 MiB, the first search of 500,000 log lines took a query node to 730 MiB. With a full disk cache, every search of a stored index took it to 600 MiB.

**Causes.** A search retained each block that it built, and its view was charged only afterwards, and then evicted. A stored index without space in the disk cache was downloaded to the heap whole.

**Fix.**

- A block is reserved from the budget of the views before it is retained, while the views in use stay below 3/4 of it. Builders on query nodes make blocks of an eighth of the size, with 10 MiB instead of 60.
- After a refusal, the remaining blocks have only the postings of the query's terms and of up to 1,024 earlier ones. They may take 15/16 of the budget, and keep the progress of a search that got 429. Beyond that, a block is scored and dropped.
- A stored index, sparse postings or signatures without space in the disk cache are read in ranges: three rounds for up to 16 blocks. Metadata postings and small vector columns still go to the heap whole, and are now reserved first.
- No reservation waits under a builder slot or a loader slot. It may exceed the tenant's share by a sixteenth of the node's limit, and otherwise gets 429. That also ends the deadlock of concurrent first searches (Q6).

**Failed attempts.** Ranged reads alone left 400 MiB: the fetch that found the cache full first filled the overflow memory, at every search. A fetch of such a section now claims its space before it starts.
Treating that refusal as a full cache made the read download other documents in small batches, and reach its deadline. One block per round of downloads took 3.5 s per search, instead of 0.8.

**A regression,** found by an independent test of the fix, by a model. A restricted block has few postings, so it ended only at 32,768 rows. With documents of 2,000 words that took longer than the deadline, and 16 of 16 attempts of one search got 429.
A block now also ends at 2^20 tokens, and one with 65,536 tokens is not built again with later rows. The fifth attempt then succeeded (`TestRestrictedBlocksOfLongDocumentsAreBoundedAndBuiltOnce`).

**Tests.** `TestTextSearchesStayWithinTheBudgetAndKeepTheirResults`, `TestStoredTextIndexThatExceedsTheDiskCacheIsReadInRanges`, `TestTextSectionsAreReadInRangesIfTheDiskCacheIsFull` and
`TestStepWithoutMemoryWaitsPassesWaitersOrFailsAtOnce`. In three runs each, the two scripts peak at 260 to 263 MiB and at 286 to 319.

**Cost.** Where an index does not fit the budget and none is stored, each search for a new word reads the documents again, and discards the restricted blocks of a search that got 429. Without space in the disk cache, a search takes at least six round trips to the object store.
A first search on a node whose request memory is full gets 429 instead of waiting.
