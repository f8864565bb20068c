# B15: nearly empty files exhausted the WAL budget

**Found by** an independent test of the replicated log, with `store_outage_exhausts_wal_with_empty_files.py`.

**Symptom.** In an object-store outage, 11,000 records of 100 bytes used 94% of a WAL of 512 MiB, and writes got 429.

**Cause.** The log changed files by age, so that released entries leave an idle disk. It also did so while older files were needed, and each file was preallocated to 1/32 of the budget.

**Fix.** The log does not rotate by age behind four needed files. Files are deleted oldest first, so that rotation deleted nothing. Counting only the used bytes instead would overrun the disk.

**Test.** `multiraft` `TestSmallRetainedWritesDoNotExhaustTheBudgetWithPreallocatedFiles` reached 77% before the fix.

**Cost.** None in normal operation. After an outage, the last file is deleted one flush later.
