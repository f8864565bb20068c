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
the remaining manifests of dropped backups. It keeps their holds and checkpoints, also shared ones, and releases the rest. Test: `TestUndeletableManifestKeepsOnlyItsBackup`.

**An unreadable manifest.** The sweep still released nothing if such a manifest could not be read (`inaccessible_manifest_keeps_other_backups.py`), because
only the manifest names the checkpoints that its backup shares. Its key gives the ID of the holds. For each shard, the sweep now keeps the newest complete
checkpoint up to that ID, and releases the rest. Keeping all earlier checkpoints was rejected, because they hold other backups' unflushed records.
Test: `TestInaccessibleManifestKeepsOnlyItsBackup`.

The cost is one listing per such manifest and sweep. If an export or another backup ran beside the deleted one, the sweep can keep their checkpoint
instead of a shared one. A restore of the deleted backup then fails with a missing object.
