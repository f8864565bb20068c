# F11: deleting the collection, or `backup delete`, failed a running export

**Found by** independent tests of the data tools and of earlier leads.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `export_fails_if_collection_is_deleted.py` | "Collection does not exist" | A tail above 32 MiB was read in pages from the live collection, and a hold keeps only blobs | Such an export has a replica write a checkpoint of the shard, as a backup does, and reads the tail from it |
| `backup_delete_breaks_running_export.py` | Status 1 after 32,664 of 60,000 records | `backup delete` accepted the ID of an export's hold | It accepts only a complete backup |

**Tests.** `TestDeletionDoesNotAffectExportOfLongTail` and `TestExportHoldEndsOnlyAtItsTimeout`.

**Cost.** With a tail above 32 MiB, the shard's keys and whole retained log pass through the object store and `TMPDIR`. The snapshot is then taken at
the checkpoint, so a deletion before that is still an error.

## Follow-up

Found by an independent test of this fix.

The checkpoint made an export fail on a store that refuses writes (`export_needs_writable_store.py`), and wait for a running backup, during which a
deletion failed it (`export_behind_backup_fails_on_deletion.py`).

The export keeps its read barrier and reads pages from the log again. The checkpoint is written concurrently, in a slot that no backup occupies, and is
read only if a page fails. Otherwise it is canceled. A deletion between two pages still fails the export if the store also refuses writes.
Test: `TestExportOfLongTailNeedsNoCheckpoint`.
