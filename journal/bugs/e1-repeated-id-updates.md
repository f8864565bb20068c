# E1: updates that repeat one ID exhausted memory

**Found by** an independent test of heavy use (`repeated_id_updates_exhaust_memory.py`).

**Symptom.** Sixteen updates of 1.2 MB took a query node with a budget of 1 GiB to 4.0 GiB or more.

**Cause.** Merges of one ID were combined only for rows of 4 KiB. A smaller row was copied for each of 100,000 repetitions.

**Fix.** The remaining merges are also combined once the same group of batches has written the row, whatever its size. The links between
merges use a seeded hash, because two alternating IDs with one XXH64 value defeated them. The script peaks at about 1 GiB.

**Test.** `TestRepeatedUpdatesDoNotCopyASmallRowEachTime`.

**Cost.** One map for a group that repeats an ID. A fold still reserves no memory; it takes about 200 bytes per operation beside the rows.
