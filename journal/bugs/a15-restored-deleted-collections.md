# A15: a restore re-created deleted collections without a name

**Found by** an independent test of backups, `restore_recreates_deleted_collection_in_data_shard.py`. Collections that were created and deleted
during a backup were in no listing of the restored cluster, but acknowledged writes by ID. The next backup lost those writes.

**Cause.** A create intent can stay unfinished for 2 s after its collection's deletion. The running cluster refuses it by a tombstone, which a
data shard's earlier checkpoint lacks.

**Fix.** The restore finishes every create intent. It already creates each collection of the catalog in its data shard.

**Test.** `TestRestoreExecutesNoCreateIntentOfDeletedCollection`.

**Cost.** None. A cluster that an earlier release restored keeps such collections until it is backed up and restored again.
