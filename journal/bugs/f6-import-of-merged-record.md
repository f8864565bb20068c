# F6: import refused logvec's own export of a merged record

**Found by** an independent test of the data tools, `export_of_merged_record_cannot_be_imported.py`. Five upserts gave one record 5,000 metadata keys.
The import of its export stopped there, which broke the documented repair.

**Cause.** The import applied the limits of one written record to a stored one.

**Fix.** It splits such metadata into several records of the same ID, in one request, which the upsert merges.

**Test.** `TestExportOfMergedRecordIsImported`, with 5,000 keys and with 18 MB of metadata. **Cost.** None.

**What remains.** Metadata above 16 MiB is beyond the limit of a stored record. The import of such a record stops with 413 once compaction has found
another one in the destination, and a record above the 128 MiB of one request is refused.

## Follow-up

Found by an independent test of this fix.

In `import_of_oversized_record_is_refused.py`, repeating an import got 413 for a record with 18 MB of metadata. The gateway now accepts a write that leaves
the metadata unchanged. `TestExportOfMergedRecordIsImported` now imports again after compaction.
