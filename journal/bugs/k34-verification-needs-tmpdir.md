# K34: `verify --backup` and `backup create` needed a writable `TMPDIR`

**Found by** an independent test of [the fix of K20](k20-verify-omits-steps-of-the-restore.md), by a model. No release has it.

**Symptom.** Both commands failed in a container with a read-only root.

**Cause.** The verification now encodes the uncompacted records, and downloaded each shard's log to a temporary file for that.

**Fix.** If that file cannot be created or written, the log is held in memory, one shard at a time. The restore of a cluster shares that code.

**Rejected,** by reasoning. Memory alone would take up to `--wal-bytes` where a disk is at hand. Ranged reads would take one request per write, and bypass the file's checksum.

**Test.** `TestVerifyAndRestoreNeedNoTemporaryDirectory` fails without the fix.
