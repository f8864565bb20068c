# M11: a repeated import undid later writes and deletes

**Found by** an independent test of the limits that the documents admit, by a model.

**Symptom.** A deleted record returned and a newer document was replaced, with exit status 0. `--skip-existing` still restored the former. A repeated copy from Chroma did both too.

**Cause.** An import upserted into any collection, and only the guide warned of that.

**Fix.** A collection that has ever had a record needs `--merge`. The evidence is its dimension, which the first write sets and no delete resets.
Without that flag or `--delete-missing`, a copy from Chroma only compares such a collection, so repeating a finished copy still succeeds.

**Rejected.** The record count is 0 after the application has deleted every record. Resuming without a flag would need to tell a record that was never imported from a deleted one, and the cluster keeps no deleted IDs.

**Tests.** `TestRepeatedImportRestoresDeletedRecordsOnlyWithMerge`, `TestRepeatedMigrationUndoesLaterWritesOnlyWithMerges`, `test_copy_resumes_and_catches_up`.

**Cost.** Scripts that resume an import, or load several files into one collection, need `--merge` or `LOGVEC_MERGE=true`.

## What the first fix missed

An independent test of the fix, by a model, deleted a copied collection, and deleted and recreated another. A repeated copy from Chroma restored the records of both with exit status 0,
and the changelog recommends that repetition as a check. The evidence was only each collection's own dimension.

If any selected collection has had records in logvec, a copy without `--merge` now only compares all of them (`test_copy_resumes_and_catches_up`). `--collection` copies a missing one without touching the others.
That costs two listings of the destination's collections. There is no evidence if every copied collection was deleted, or if the command names the deleted one, as the import of a file does.

## Writes beside a running import

An import without `--merge` still overwrote an ID that the application wrote before its line was sent, and the later passes of a first copy from Chroma undid writes and deletes.

**Fix.** Each upsert has `if_versions` of 0 (`exclusive.go`). A conflict can also be an ID that the file repeats. The import then waits for its other requests, reads the versions, and compares `total_ops` with its own count of operations.
If they are equal, it is the only writer, and sends the batch with those versions. Otherwise it stops. The later passes of a copy always make that comparison.

**Rejected.** An `add` costs the server less, but drops the file's record without a report, and needs the set of all sent IDs to merge repeated ones. Stopping at any foreign write would stop at an expiry, which is one.

**Limits.** A delete of an ID that is absent or not yet sent does not keep the import from adding it, as with any later `add`. A cluster without conditional writes gets plain upserts.

**Tests.** `TestImportWithoutMergeKeepsConcurrentWrites`, `TestFirstMigrationKeepsConcurrentWrites`, `TestConcurrentBatchesWithRepeatedIDsAreNoConflict`, `running_import_overwrites_later_write.py`.

**Cost.** A query node now looks up each ID. A million records of 96 dimensions took 20.2 s instead of 18.6 s, and 20.9 s instead of 13.4 s with `--concurrency 4`, in one run each on four shared cores. `--merge` has the earlier speed.

[Transactions](m27-conditional-import-needs-caches.md) have since replaced most of these lookups.

## A deleted record with a repeated ID, and false conflicts

An independent test of the conditional writes, by a model, found four bugs.

| Symptom | Cause and fix | Test |
|---|---|---|
| The import wrote `a`, the application deleted it, and a later line restored it | Version 0 also matches a deleted record. The writer keeps a 64-bit hash of each sent ID, and compares `total_ops` at each repeated one. That replaces the special case of a copy's later passes | `TestRepeatedIDDoesNotRestoreADeletedRecord`, `TestClusterWithoutConditionalWritesAcceptsRepeatedIDs` |
| A first copy from Chroma stopped if a record expired meanwhile (a regression) | Each pass sent the expired records again, and `total_ops` counts expiries. They are sent once | `TestExpiryDuringAFirstMigrationIsNoConflict` |
| A repeated ID stopped an import after an earlier delete in the empty collection (a regression) | The count started at 0. It starts at the offset, if no record exists after that was read | `TestInitialOffsetIncludesOnlyOperationsThatLeftNoRecord` |
| A finalization stopped an import with repeated IDs (a regression) | It changes the versions between their read and the upsert. The comparison and the upsert now have five attempts | `TestChangeOfVersionsWithoutAWriteIsNoConflict` |

The same test noticed that the first of these fixes let a copy's later pass restore a record that the application had written equally and then deleted. The IDs that a copy reads in logvec now count as sent (`TestFirstMigrationKeepsTheDeleteOfARecordThatItFoundEqual`).

**Rejected.** A Bloom filter bounds the memory, but once it is saturated any expiry stops a large import.

**Cost.** One more request at the start. The hashes take an estimated 11 to 23 bytes per ID, and up to twice that before a garbage collection. `--merge` keeps none.
