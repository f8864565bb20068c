# A18: overlapping exports published a corrupt file

**Found by** an independent test of the data tools, `overlapping_exports_corrupt_file.py`. The file mixed two snapshots, and one export exited with 0.

**Cause.** Both wrote the fixed name `FILE.tmp`. An unrelated file of that name was destroyed too.

**Fix.** Each export creates its own temporary file. Without `--overwrite`, it checks again at its end that `FILE` has no content.

**Test.** `TestOverlappingWritesPublishOneWholeFile`.

**Cost.** The `FILE.*.tmp` of an export that was killed with SIGKILL is no longer reused by the next one.

## Follow-up

Found by an independent test of this fix.

In `export_replaces_file_without_overwrite.py`, two exports without `--overwrite` both succeeded, because the check preceded an unconditional rename.
The file is now published with a hard link, which fails if the path exists. An existing file is checked and replaced under its `flock`.
On a file system without hard links, the check directly precedes the rename. Test: `TestOneOfConcurrentConditionalWritesSucceeds`.
