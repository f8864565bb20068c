# F28: a few large deleted records stayed in the storage quota

**Found by** an independent test of clients, `deleted_large_records_stay_in_storage_quota.py`. A tenant deleted 92% of its bytes,
in 4 of 20,004 records, and still got 422.

**Cause.** The merge for a tenant at its quota compared row counts, and the quota counts bytes.

**Fix.** A manifest does not show the size of dead rows, so one dead row now makes that merge due.

**Tests.** `TestRequestedPurgeMergesForOneDeletedRow`.

**Cost and limits.** A tenant that stays at its quota and keeps deleting has each affected partition rewritten once per flush,
instead of once per hour.

**Follow-up.** An independent test of histories deleted records and added the same IDs within one flush (`readded_ids_stay_in_storage_quota.py`).
Such a row is counted neither as a tombstone nor as an overwrite. A requested purge now ignores the counts
(`TestRequestedPurgeMergesWithoutCountedDeadRows`). The partitions of a tenant that reaches its quota are thus rewritten at once instead of within an hour.
A test of that fix found that each flush then rewrote unchanged partitions too (`quota_rewrites_unchanged_partitions.py`). The merge now needs a newer row or tombstone
(`TestRequestedPurgeSkipsAnUnchangedPartition`).
