# K3: a backup with frozen slots could not be restored

**Found by** independent tests of slot moves and of combined features, by a model.

**Symptom.** A backup began while a cluster's first moves were being aborted. `verify --backup` passed. The restore then failed in the flush of the tails, or restored collections that refused every write,
and `restore --tenant` panicked.

**Cause.** An abort changes no owner, so the backup did not notice the move, and its checkpoint had frozen slots. The restore reset the slot state only at its end. Until then the frozen slots refused the flush,
the creations and the deletions, and the last two errors were discarded as impossible.

**Fix.** A restore discards a shard's slot state when it loads the checkpoint, because the manifest names each slot's owner. That also repairs existing backups. The errors are returned, and a collection of the catalog
that its shard still lacks afterwards fails the restore.

**Wrong guess.** The first version discarded the state in every loaded image. An export reads such an image too, and relies on its `Moved` error to notice a concurrent move.

**Test.** `TestBackupWithFrozenSlotsRestoresEveryCollection` panicked before the fix.

**Cost.** None.
