# K12: after an undetected rollback, a stale compactor overwrote a committed segment

**Found by** an independent test without a script, by a model.

**Symptom.** A compactor acquired a flush during an outage of the store, and was paused. The log disks were rolled back [undetected](a24-writes-after-a-start.md#an-outage-of-the-store-stays-open), and another job got the same epoch.
The stale upload then replaced that job's committed segment, which lost writes from after the rollback. An ordinary flush likewise overwrote a segment of a backup from the lost period.

**Cause.** A blob's key is its job's epoch, a counter that a rollback issues again. Uploads were unconditional, and a deletion job ran on without any word from its shard.

**Fix.** A job uploads with `If-None-Match`. After a refusal it reads the object: equal content is its own earlier attempt, and other content fails the job with an error in the log. So a late upload fails, and an early one costs the new job its epoch.
A deletion job renews its lease before its first request, and stops once no renewal was confirmed for a lease. The compactor's receipt makes a rolled-back shard refuse that renewal.

**Tests.** `TestUploadOverwritesNoObjectOfAnotherJob` and `TestDeletionJobStopsWithoutItsShard` fail without the fix.

**Cost.** One log entry per deletion job, and one GET after an upload whose response was lost. No format changes.

After a lost reply, an upload fails in the read that compares the object. Its error named only that GET, which failed `TestStaleCompactors`. It now names the upload.

## Backups and late deletions

**Found by** reading. After an undetected rollback, the failed job's revocation or the sweep still deleted the segments of a backup from the lost period. A late DELETE could remove the live blob of a reused key.
A deletion of the lost period could also remove a segment that the earlier disks refer to.

**Cause.** Backups and deletions acted on log entries that no commit record covered, so a rollback could undo those entries unnoticed.

**Fix.** A deletion job begins with a command whose result waits for a commit record. So do the seal of a backup's hold in each shard, and its commit. A rollback to before them is then detected, and `accept-loss` skips the epochs and keeps the backups.
Epochs are still reused, but no object that matters has such a key. If the leader's upload takes over a second, it asks the other members for theirs, so one node with the store suffices.
The command is `CommandNoOperation` with a body that earlier releases ignore, so it needs no cluster version. A leader of such a release does not wait.

**Tests.** `TestBackupsAndDeletionsWaitForTheCommitRecordOfAnyMember` fails without the wait, for both the deletion and the backup. The finder's cases `delayed` and `paused` pass, and in its case `backup` the backup is now refused.
`TestStaleCompactors` paused in the upload of the identity nonce, so it tested no late segment. It now pauses in that of a segment.

**Cost.** One log entry and up to one PUT per deletion job, and per shard of a backup. While no log node of a shard can write its record, its deletions wait, and backups fail. A new RPC serves the other members' uploads.

**Two regressions.** An independent test, by a model, found both in a bucket at its quota, which refuses every PUT.

- No deletion ran, so the bucket stayed full. After a failed wait, a job now tries an upload of its own, and deletes without a record if that fails too. `TestDeletionsFreeAStoreThatRefusesAllUploads` fails without that. Each such job takes 10 to 20 s longer.
- Exports failed, because every seal waited. Only a backup waits now (`TestHoldOfAnExportNeedsNoCommitRecord`).

**What remains.** The deletions in such a bucket have no record, so an undetected rollback can still return to before them.
`TestKnownIssueUndetectedRollbackRefersToSegmentsDeletedWithoutARecord` shows it: a permanently deleted collection returns without its segment.

No fix keeps the segment while deletions free such a bucket. The deletion must remove the only copy, and the earlier disks refer to it whatever the cluster does later. A record would only stop the shard until `accept-loss`,
after which the collection is just as unreadable. `logvec verify` lists it in both cases. Two attempts were built, and neither was kept:

| Attempt | That test | Cost |
|---|---|---|
| No deletion without a record | The segment stays | `TestDeletionsFreeAStoreThatRefusesAllUploads` fails: the bucket stays full |
| The job first deletes the commit records, which the start gate reports | The shards wait | They also wait after a plain crash of all nodes in that period, without a rollback. It erases the evidence of all other shards too |

The argument covers every fix: until the deletion, a run with the later rollback equals one without it, and that one must delete. It affects the segments of a collection whose deletion was lost,
and the inputs of a merge that no record covers. Keeping only the latter was considered and not built. A merge's own output can fill the bucket, which would then stay full, with its deleted records beyond `--purge-age`, without any rollback.

**Rejected.**

| Option | Why |
|---|---|
| A random number in each blob's key | The sweep takes the lost period's blobs for orphans, and the lost holds protect nothing, so the backup would still be damaged |
| Waiting only for the leader's record | One leader without the store would stop purges and backups |
| The compactor reads the records | It would read those of several nodes for each job |
| Each renewal of a deletion job waits | A slow store would let the lease expire |
