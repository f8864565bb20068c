# F2: one undeletable object stopped its shard's purge

**Found by** an independent test of earlier leads, `undeletable_object_blocks_purge_of_shard.py`. After 403 for one key, 645 of
700 deleted objects remained.

**Cause.** A deletion job is a prefix of the queue, and failed as a whole.

**Fix.** After a failure the compactor deletes a key that does not exist. If that works and the object fails again, it logs a
warning and skips the object. The shard forgets the blob at the commit, so each sweep queues it as an orphan. A denied key also no
longer stops the other parts of a blob, or the other checkpoints in the sweep of backups.

**Tests.** `TestUndeletableObjectKeepsOnlyItself`, `TestDeniedDeletionKeepsOnlyItsCheckpoint`.

**Cost and limits.** A skipped object waits for the next pass of the sweep. An undeletable backup manifest still stops the sweep
of backups.

**Completion.** An independent test of this fix showed that case (`undeletable_manifest_keeps_other_backups.py`). After a failed deletion, the sweep now reads
the remaining manifests of dropped backups. It keeps their holds and checkpoints, also shared ones, and releases the rest. It still releases nothing
if such a manifest is also unreadable. Test: `TestUndeletableManifestKeepsOnlyItsBackup`.
