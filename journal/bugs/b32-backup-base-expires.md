# B32: a backup failed if the previous one expired meanwhile

**Found by** an independent test of the operator's tools, `backup_fails_when_its_base_expires.py`. `backup create` with a period equal to its
retention failed, and left no backup.

**Cause.** The commit is refused if the backup whose checkpoints it may share was dropped, and nothing repeated it.

**Fix.** It is repeated once under a new ID, without a base. That also covers `backup delete` of the base.

**Test.** `TestBackupSucceedsIfItsBaseExpires`.

**Cost.** Such a backup writes its checkpoints twice.
