# A36: damage between a block's verification and its use lasted in a view

**Found by** an independent test of clients. One run of `model_load.py` that overwrote, truncated and unlinked cache files gave wrong counts, IDs, vectors and documents until its end.
`damage_during_fold_lasts_in_view.py` isolates one case: an overwrite during a fold left 112 to 787 wrong vectors, in three of three runs.

**Cause.** A block was verified before its first use in a read, and then trusted for up to a second. What a fold copied or derived in that time stayed on the heap,
and nothing read the block again. The same window existed for dead sets, copied vector codes, ID buckets, posting spans, ranks, key columns, a compaction's output and
every result. The result of a delete's filter goes to the log, so by reading that error was permanent.

**Fix.** Each access records a logical time in its block. Before any of the above is published, the blocks accessed since that work began are verified again.
A bad block is raised like an unreadable page, so the file is retired and the work repeated.

**Tests.** `TestDamageBetweenVerificationAndUseIsNotPublished` damages each block in turn, with the clock stopped, under a get, a count, a search, a fold and a flush.

**Rejected.** A set of blocks per read would avoid verifying those of concurrent reads, but every accessor would need the reader as a parameter.

**Not covered.** Bytes that are wrong during their use and correct again at the verification after it.

**Under load.** `model_load.py` with partitions and about 570 such faults in 150 s, one run each: 5 wrong answers before the fix, and none after. 4 and 6 requests got 503.
The wrong count of the first run did not recur, so its cause is inferred.

**Cost.** Reads per second of one mapped segment (60,000 rows, 128 dimensions), without HTTP, old and new alternately on four cores of a shared machine, three runs each.
Concurrent reads of one segment pay most, because each also verifies the blocks of the others. Folds and compactions verify their blocks once more, which was not measured.

| Read | Goroutines | Before | After |
|---|---|---|---|
| Get by ID | 1 | 24,000 to 29,000 | 22,000 to 28,000 |
| Get by ID | 32 | 78,000 to 100,000 | 31,000 to 48,000 |
| Search | 1 | 1,590 to 1,750 | 1,430 to 1,780 |
| Search | 32 | 5,900 to 6,500 | 2,100 to 3,100 |
| Count with a text filter | 1 | 73 to 77 | 52 to 57 |
| Count with a text filter | 32 | 254 to 364 | 243 to 277 |
