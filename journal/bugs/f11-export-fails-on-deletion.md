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
read only if a page fails. Otherwise it is canceled.
Test: `TestExportOfLongTailNeedsNoCheckpoint`.

## A store that refuses writes

A deletion between two pages still failed the export if the store refused the checkpoint (`export_from_full_store_fails_on_deletion.py`). The checkpoint was also
taken only after the first page, so it could miss the collection.

Before it reads a tail above 1 MiB, the export now has a replica pin a checkpoint. If a page fails, it downloads that checkpoint directly from the replica. The upload
stays, for a pin that has ended and for replicas of earlier releases, which lack the three new RPC methods. One reply with the whole tail was rejected, because
the log node would assemble up to 1 GiB in memory.

Tests: `TestDeletionDoesNotAffectExportFromFullStore` failed before. `TestUploadedCheckpointReplacesAnExpiredPin` covers the upload.

The cost for such a tail is one more read of up to 5 MiB, one local checkpoint, and WAL files that stay while the export reads the tail. The pin ends after 10 idle
minutes or an eighth of `--purge-age`, and when the WAL needs its space, so that an export stops neither writes nor the purge.

## A deletion during the first reply

An independent test of that fix found a regression (`export_fails_on_deletion_before_pin.py`). The export read 1 MiB of records to learn the tail's size, discarded them, and
only then pinned. A deletion during that transfer failed it, also for a tail below 32 MiB, which one reply used to cover.

The first read now has no records, and every tail that is not empty is pinned before its barrier. `TestDeletionDuringTheFirstReplyDoesNotAffectExport` failed before.

The cost is that a tail below 1 MiB also takes a second read and a local checkpoint. Restoring the first reply of 32 MiB was rejected, because a longer tail would keep the bug.
A deletion before the pin precedes the barrier, and fails the export as one before the command does.
