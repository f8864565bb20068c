# F12: a restore failed on a read-only source

**Found by** an independent test of backups, `restore_needs_writable_source.py`. The error claimed that the cluster was running.

**Cause.** Reading a stopped directory created its lock file, and emptied the object store's `uploads`.

**Fix.** Commands serve a stopped directory's objects read-only, and take no lock. Objects appear atomically, so a cluster that starts meanwhile
is no different from a running source.

**Test.** `TestCommandsOnlyReadCopiedDirectory`. **Cost.** None.
