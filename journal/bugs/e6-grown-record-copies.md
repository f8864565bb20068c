# E6: each update copied a grown record several times

**Found by** an independent test of heavy use (`grown_record_exceeds_memory_budget.py`).

**Symptom.** Without compactors, one record grew to 960 MB. Updates of 40 bytes then took a query node with a budget of 2 GiB past 6 GiB, and counts got 503.

**Cause.** A row shared its base metadata, but had one patch with all later changes. A fold copied that patch, and built the whole metadata twice.

**Fix.** A row has a list of shared patches (`record.PatchedMetadata`). Only neighbors of similar size are combined, up to 16 MiB, or all of them once
most of their bytes are overwritten. The fold measures the result and fills the key columns from an iterator. A filter copies only the keys that it
names, and a result checks its size limit before it copies.

**Tests.** `TestGrownMetadataIsNotCopied` fails without the fix. `TestPatchedMetadataEqualsConsecutiveMerges` checks the answers.

**Cost.** Up to half of a row's patch bytes can be overwritten values. A fold still visits every key of the row.

**Rejected.** Refusing the growth earlier would not help with writes that are already logged, and needs a read before ordinary upserts
([record-growth.md](../decisions/record-growth.md)).

## The compactor's copies

**Found by** an independent test of this fix, `flush_copies_grown_record.py`. A record of 687 MiB took a compactor to between 1,347 and 1,978 MiB.

**Cause.** A flush copied the related log of its running predecessors, combined all patches into one, copied that, and built the whole metadata for the writer.

**Fix.** A flush that needs most of its predecessors' log keeps their buffers instead. A compaction shares its patches with the log, combines at
most 16 MiB at a time, and writes the fields from an iterator. The script peaks at 734 to 787 MiB.

**Tests.** `TestFlushDoesNotCopyGrownMetadata`, `TestRelatedRecordsAliasALogThatIsMostlyRelated`, `TestAliasedLogIsNotReusedByALaterFlush`.

**Cost and limits.** Those buffers are reused later. Patches below 8 MiB are still copied once, and a build without the disk cache reads a stored record whole.
