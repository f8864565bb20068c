# A14: later backups shared a damaged checkpoint

**Found by** an independent test of backups, `new_backups_share_damaged_checkpoint.py`. After one bit changed in the system shard's
checkpoint, three further `backup create` exited with 0, and none of them could be restored.

**Cause.** An unchanged shard shared the previous backup's files without reading them. `backup create` then verified the running cluster.

**Fix.** The replica reads both files and checks their checksums before it shares them, and otherwise writes new ones. `backup create` verifies
the backup itself. Also, `verify --backup` and `restore --skip-damaged` no longer take a backup that expires during the read for a damaged one.

**Tests.** `TestBackupSharesNoDamagedCheckpoint` and `TestExpiryDuringVerificationIsNotDamage`.

**Cost.** Each backup reads the checkpoints of its unchanged shards. Without `--no-verify`, `backup create` needs the memory of a restore.

## Follow-up

Found by an independent test of this fix.

The new verification made `backup create` fail after one corrupt response. [A33](a33-corrupt-response-reported-as-damage.md#follow-up) has the fix.
