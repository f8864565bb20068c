# A18: overlapping exports published a corrupt file

**Found by** an independent test of the data tools, `overlapping_exports_corrupt_file.py`. The file mixed two snapshots, and one export exited with 0.

**Cause.** Both wrote the fixed name `FILE.tmp`. An unrelated file of that name was destroyed too.

**Fix.** Each export creates its own temporary file. Without `--overwrite`, it checks again at its end that `FILE` has no content.

**Test.** `TestOverlappingWritesPublishOneWholeFile`.

**Cost.** The `FILE.*.tmp` of an export that was killed with SIGKILL is no longer reused by the next one.
