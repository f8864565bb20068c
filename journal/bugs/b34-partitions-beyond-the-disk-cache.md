# B34: a partitioned collection beyond the disk cache stopped answering small reads

**Found by** an independent test of recorded requests, in an audit of 1.8 million rows (`partitions_beyond_disk_cache_fail_permanently.py`).

**Symptom.** A client paged through 60,000 rows with a cache of 32 MiB. From the middle on, every retry got 429 or 503.

**Cause.** A full cache retired the files of all partitions, but only the first view of the read closed its own. The others were pinned by every attempt, so they were never evicted either.

**Fix.** Every view with a retired file reopens its segments.

**Test.** `TestPartitionsLargerThanTheDiskCacheAnswer`.

**Cost.** None.
