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
