# F3: orphans outlived the purge age

**Found by** an independent test of network faults. In `delete_marker_hides_orphan_versions.py`, 18 versions of a revoked upload
stayed permanently. In `late_upload_outlives_purge_age.py`, a late PUT stayed for 297 s with a purge age of 30 s.

**Cause.** A process learns that a bucket is versioned from the delete marker of its first deletion. If it was interrupted there,
no listing showed the key again. The sweep paused for five minutes, whatever the purge age.

**Fix.** On a versioned bucket, prefix deletions and the sweeps of segments and of backup checkpoints list versions. Each poll
reports the leader's purge age, and the pause of the orphan sweep is at most a quarter of it.

**Tests.** `TestPrefixDeletionFindsVersionsBehindADeleteMarker`, `TestLateUploadLeavesWithinPurgeAge`.

**Cost and limits.** A purge age below 20 minutes causes more listings. If another compactor left the marker, the sweeping one
finds it after its own next deletion or restart. The sweep of backups still runs every 10 minutes.

**Completion.** An independent test of this fix showed both limits. The sweep of backups now also runs at least four times per purge age
(`late_checkpoint_upload_outlives_purge_age.py`, `TestLateCheckpointUploadLeavesWithinPurgeAge`). Each pass of the orphan sweep first deletes a key
that no blob has, which shows whether versioning was enabled meanwhile (`marker_of_other_compactor_hides_versions.py`, `TestIdleCompactorDeletesInEachSweep`).
