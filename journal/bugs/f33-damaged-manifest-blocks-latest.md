# F33: an older backup's damaged manifest failed `--backup latest`

**Found by** an independent test of the operator's tools, `damaged_old_manifest_blocks_latest_backup.py`. The newest backup was intact.

**Cause.** The selection by `latest` or by time read every manifest, and failed on any error.

**Fix.** It reads them newest first, and stops at its result. A damaged newer one stays an error, so that no older state is restored silently.

**Test.** `TestOnlyNewerDamagedManifestFailsTheSelection`. **Cost.** None.
