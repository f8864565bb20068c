# B22: one revoked job counted as a failure per partition

**Found by** an independent test of compaction, `compactor_restart_stops_indexing_for_30_seconds.py`. A graceful restart during
the merge after a split stopped indexing for 30 s, and the only client got 429.

**Cause.** `endTask` doubled the collection's backoff for each task, and such a job has one task per partition.

**Fix.** A failure counts only if its job started after the previous backoff ended. That also covers rejected commits and parallel
flushes. The counter is not stored, and only plans read it.

**Tests.** `TestRevokedJobIsOneFailureForAllPartitions`.

**Cost and limits.** None known.
