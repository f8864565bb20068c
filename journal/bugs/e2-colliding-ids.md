# E2: IDs with one hash stopped the indexing of other tenants

**Found by** an independent test of compaction (`colliding_ids_stop_other_tenants_compaction.py`).

**Symptom.** Eight writes held every drain slot for minutes, and another tenant's writes got 429.

**Cause.** `HashRecordID` has no seed, and both the memtable and a segment's ID index scanned all entries with an equal hash.

**Fix.** The memtable hashes IDs with a random seed of the process. When a segment opens, the rows of each bucket above 64 entries are indexed
again by such a hash. `HashRecordID` and the formats are unchanged, so existing segments are covered.

Postings had the same mistake: `$in` listed all rows of a sort key once for each of its values with that key. It needs no crafted input:
5,000 consecutive integers from 2^62 allocated 1.6 GB. Each run is now listed once.

**Tests.** `TestCollidingIDsCostAboutAsMuchAsOthers` (35 s without the fix, against 0.04 s for ordinary IDs) and `TestPostingsWithOneSortKeyAreConfirmedOnce`.

**Cost.** One more hash per lookup in a memtable, and 8 bytes per colliding row of a segment.

**Not changed.** Colliding IDs fall into one partition, so a split does not divide them. Drain slots have no share per tenant.
