# K12: after an undetected rollback, a stale compactor overwrote a committed segment

**Found by** an independent test without a script, by a model.

**Symptom.** A compactor acquired a flush during an outage of the store, and was paused. The log disks were rolled back [undetected](a24-writes-after-a-start.md#an-outage-of-the-store-stays-open), and another job got the same epoch.
The stale upload then replaced that job's committed segment, which lost writes from after the rollback. An ordinary flush likewise overwrote a segment of a backup from the lost period.

**Cause.** A blob's key is its job's epoch, a counter that a rollback issues again. Uploads were unconditional, and a deletion job ran on without any word from its shard.

**Fix.** A job uploads with `If-None-Match`. After a refusal it reads the object: equal content is its own earlier attempt, and other content fails the job with an error in the log. So a late upload fails, and an early one costs the new job its epoch.
A deletion job renews its lease before its first request, and stops once no renewal was confirmed for a lease. The compactor's receipt makes a rolled-back shard refuse that renewal.

**Tests.** `TestUploadOverwritesNoObjectOfAnotherJob` and `TestDeletionJobStopsWithoutItsShard` fail without the fix.

**Cost.** One log entry per deletion job, and one GET after an upload whose response was lost. No format changes.

**Still open,** by reading. Both need an undetected rollback.

- A backup of the lost period is damaged one `--deletion-delay` later instead of at once, because the failed job's revocation deletes its prefix. The logged error gives the operator that time to restore it.
- A DELETE that was sent before the rollback and arrives after the key's reuse removes a live blob. The lost period must exceed `--deletion-delay` for that. A paused machine whose monotonic clock stands still can send one too.

**Not built.**

| Option | Why |
|---|---|
| A random number in each blob's key | A revoked job's whole prefix is deleted, and the sweep takes the lost period's blobs for orphans, so neither case would close |
| A deletion job or a backup waits for its leader's commit record | It would close both, but one leader without the store would stop purges and backups |
| They wait for any replica's record | It would close both. A compactor must then read the records of several nodes for each job |

After a lost reply, an upload fails in the read that compares the object. Its error named only that GET, which failed `TestStaleCompactors`. It now names the upload.
