# K41: each attempt of a deletion job left its upload probe

**Found by** an independent test of [the deletions in a full bucket](k12-stale-compactor-after-rollback.md#backups-and-late-deletions), by a model. That fix had caused it.

**Symptom.** While the object store refused only commit records, each attempt of a deletion job left an object of 1 MiB.

**Cause.** The job relied on its revocation to delete the probe, but the revocation of a deletion job queues nothing. The sweep queued the probes behind the deletions that were waiting for a record.

**Fix.** The job deletes its probe, also after a failed upload, which may have been stored. No record covers the job's epoch, so a rollback could give it to another job.
The probe therefore has a sequence number that no blob has, and needs no conditional upload.

**Test.** `TestDeletionJobsWithoutACommitRecordLeaveNoUploadProbe` found two probes without the deletion.

**Cost.** One DELETE per attempt. The sweep removes the probe of a compactor that ends between both requests.
