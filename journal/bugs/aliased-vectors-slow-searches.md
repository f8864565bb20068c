# Unflushed metadata updates made every search about 18 times slower

**Found by** an independent test of query nodes (`metadata_updates_slow_every_query.py`). It is a regression of the fix of A21.

**Symptom.** After a metadata update of 12,000 records of 1,536 dimensions, the median filtered query took 61 to 64 ms instead of 3.5 ms.

**Cause.** An updated row aliases its vector in the segment's cache file. Each search verified the blocks of all such vectors, whichever rows it selected.

**Fix.** A search verifies an aliased vector when it computes that row's exact distance. It scans only codes, which are on the heap. An append can compute codes from
the vectors of earlier rows, so it verifies those first. Otherwise a damaged vector would get wrong codes, and no search would read it again.

**Tests.** `TestSearchVerifiesOnlyTheAliasedVectorsThatItReads` and `TestAppendVerifiesTheAliasedVectorsThatItEncodes`.

**Cost.** A fold verifies each aliased vector up to three more times; not measured. The script's median after the update is 2.7 to 4.1 ms, in three runs on a shared machine.
