# M11: a repeated import undid later writes and deletes

**Found by** an independent test of the limits that the documents admit, by a model.

**Symptom.** A deleted record returned and a newer document was replaced, with exit status 0. `--skip-existing` still restored the former. A repeated copy from Chroma did both too.

**Cause.** An import upserted into any collection, and only the guide warned of that.

**Fix.** A collection that has ever had a record needs `--merge`. The evidence is its dimension, which the first write sets and no delete resets.
Without that flag or `--delete-missing`, a copy from Chroma only compares such a collection, so repeating a finished copy still succeeds.

**Rejected.** The record count is 0 after the application has deleted every record. Resuming without a flag would need to tell a record that was never imported from a deleted one, and the cluster keeps no deleted IDs.

**What remains.** A running import still overwrites the application's concurrent writes of the same IDs, and two imports that start together into a new collection both pass.

**Tests.** `TestRepeatedImportRestoresDeletedRecordsOnlyWithMerge`, `TestRepeatedMigrationUndoesLaterWritesOnlyWithMerges`, `test_copy_resumes_and_catches_up`.

**Cost.** Scripts that resume an import, or load several files into one collection, need `--merge` or `LOGVEC_MERGE=true`.

## What the first fix missed

An independent test of the fix, by a model, deleted a copied collection, and deleted and recreated another. A repeated copy from Chroma restored the records of both with exit status 0,
and the changelog recommends that repetition as a check. The evidence was only each collection's own dimension.

If any selected collection has had records in logvec, a copy without `--merge` now only compares all of them (`test_copy_resumes_and_catches_up`). `--collection` copies a missing one without touching the others.
That costs two listings of the destination's collections. There is no evidence if every copied collection was deleted, or if the command names the deleted one, as the import of a file does.
