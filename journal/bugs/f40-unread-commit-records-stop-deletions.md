# F40: unread commit records stop all deletions

**Found by** an independent test of the fix of A37 (`unreadable_commit_record_stops_deletions.py`). It is a regression of `b6297a1`.

**Symptom.** One object below `commits/` answered 500, or each store request of the log nodes took 1.6 s. After a rolling restart, a deleted document was still stored at five times `--purge-age`.

**Cause.** A leader plans deletions only after its node has read the records. The listing and every GET must succeed within one timeout of 3 s, and a node replaces its own record only after that.

**Fix.** The 3 s now only end a restart's wait for the records. They cancel no request, because the store's client already cancels one that makes no progress.
Uploads and the verification of receipts had the same timeout, and lose it too.

A failed GET no longer discards the other records. They are applied, the node uploads its own, and the rest is read in the background. Before, one such object also disabled
the detection of rollbacks. Deletions wait only while the unreadable records are those of a majority of a shard's voters: a majority holds each committed entry,
and each holder records it.

**Tests.** `TestCommitRecordsAreReadAndUploadedOnASlowStore`, `TestUnreadableCommitRecordsSuspendDeletionsOnlyIfTheyAreAMajority` and `TestRollbackIsDetectedBesideAnUnreadableCommitRecord` fail without the fix.

**Cost.** After a store has accepted requests without answering them, the next attempt follows the client's stall timeout, which grows to 12 s, instead of 3 s.

**Limit.** A node whose own record is unreadable uploads none, and logs a warning. A new record would lack the old one's ID, and replacing it would void receipts.

**Rejected.** Skipping an unreadable record for good, like an undecodable one. A transient error would then hide a rollback.

**Follow-up.** An independent test of the fix found two cases in which a deleted record returned after a rollback:

- A regression (`failed_deletions_delay_commit_records.py`): without the timeout, each failing DELETE of a superseded record delayed the next upload by 10 s.
  A separate task now deletes them (`TestRollbackIsDetectedBesideStalledDeletions`).
- One GET that got 500 hid the readable records for its 10 s of retries (`unreadable_record_hides_readable_records.py`).
  Each node's records now count when they arrive (`TestRollbackIsDetectedBesideAStalledRead`).

A second test found that such a GET also delayed the other nodes' first upload (`unreadable_record_delays_other_uploads.py`). One task now reads all records, and uploads
wait only for the node's own (`TestStalledReadOfOneRecordDelaysNoOtherUpload`).
