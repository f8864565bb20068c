# A21: a bit that changed in a verified cache file was served, and compacted

**Found by** an independent test of unconfirmed leads (`damaged_compactor_cache_enters_new_segments.py`).

**Symptom.** One bit of a compactor's cache file changed "owes 1000" to "owes 9000". A metadata update copied it into a new segment with a valid checksum, and `verify` passed.
The same flip on a query node was returned by `get`.

**Cause.** A block of a mapped file was verified once, although the kernel can drop its page and read the disk again at any time.

**Fix.** Each access to a value, an ID entry, an insertion offset or a posting verifies its block, unless that happened in the last millisecond, which lets one scan share the work.
That includes values that a memtable aliases. A bad block is raised like an unreadable page, so the existing recovery retires the file and repeats the read or the job.
Small vector codes, and the vectors of a segment without codes, are copied to the heap. A new test then showed that a damaged trailer failed every later fetch of its segment; it is now raised in the same way.

Verifying only in compactors would have cost less, but would have left the wrong answer of a query node.

**Tests.** `TestDamageAfterVerificationChangesNoResult` damages each block in turn under gets, searches, filters, folds and a flush. `TestOverwrittenCacheFileFailsNoRequest`.

**Not covered.** A change between a verification and the use that follows it, which became [A36](a36-damage-between-verification-and-use.md).

**Cost.** Segments of up to 4 MiB are unaffected. `BenchmarkLargeTable` (1 million rows), old and new alternately on two cores of a saturated machine, three runs each:

| Operation | Before | After |
|---|---|---|
| Search | 2.5, 2.6, 3.6 ms | 7.5, 5.7, 3.6 ms |
| Search of one user's rows | 0.11, 0.33, 0.16 ms | 0.56, 2.06, 0.40 ms |
| Get by ID | 13, 9, 15 µs | 59, 102, 32 µs |
| Delete of one user's rows | 0.05, 0.10, 0.11 ms | 1.43, 0.76, 0.82 ms |
| Load | 97, 101, 113 ms | 352, 478, 292 ms |
| Flush of 100,000 inserts | 0.70, 0.68, 0.57 s | 0.75, 1.03, 0.79 s |
| Flush of 50,000 overwrites | 0.81, 0.60, 0.59 s | 1.92, 2.41, 1.44 s |
| Merge | 3.5, 3.8, 4.9 s | 8.1, 6.3, 4.5 s |

**A regression.** An independent test of this fix saw compactors panic (`uncached_flush_crashes_compactor.py`). An anonymous mapping at the address of a closed cache file counted as that file,
so blocks that an uncached flush leaves unfetched were verified. Only open files count now (`TestMemoryAtTheAddressOfAClosedRegionIsNotRegistered`).

The same test found two more. A search read the aliased vectors of updated rows unverified, so damage hid a record; it now [verifies each one that it reads](aliased-vectors-slow-searches.md) (`damaged_aliased_vector_is_missed.py`).
And a filter on large metadata took longer than a millisecond per condition, so it verified everything for each one and got 429 (`filter_verifies_large_metadata_per_condition.py`).
A verification now lasts until the segment's next read begins, and at most a second. The table above predates that change.

Vector codes above 1 MiB that do not fit the memory budget stay mapped, and were verified once, so damage hid 5 of 50 records (`damaged_mapped_codes_hide_records.py`).
A search now verifies all mapped codes of its segments first (`TestSearchDetectsDamageInMappedCodes`). That reads about five times the bytes of a full 1-bit scan, even with a selective filter;
the time was not measured. Codes within the budget cost nothing more.
