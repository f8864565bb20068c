# K33: backups failed beside sustained writes

**Found by** an independent test of [the fix of K24](k24-backup-beside-swap.md), by a model. No release has it.

**Symptom.** `the WAL needed its space`: 6 of 7 backups at 45 MB/s with a WAL of 128 MiB. With one log node cut off from the store, 3 of 3 at 14 MB/s with 384 MiB.

**Cause.** Every replica pins its WAL at the cut, and the shards upload in turn. A busy WAL is half full, and a pin was canceled at 75% of `--wal-bytes`. So all uploads had to end before a quarter of it was written.

**Fix.** When the pin of an open checkpoint holds 62.5% of the budget, its unread entries move to an unlinked file in the data directory, and the pin ends. It is not canceled during that copy.
The upload may then take any time. An export's pinned checkpoint uses the same reader.

| Rejected, by reasoning | Why |
|---|---|
| Fall back to unpinned checkpoints | K24 would return under load, and silently |
| Never cancel a backup's pin | A stalled object store would stop all writes |
| Spool at every cut | Every replica would rewrite its retained log for each backup, also on an idle cluster |

**Tests.** `TestSlowCheckpointReaderGetsItsEntriesWithoutRetainingTheWAL` fails without the fix. On three servers at 45 MB/s with 128 MiB, 2 of 2 backups failed before the fix, and 0 of 15 after it, with no refused write.

**Cost.** Under such a load, a node writes its retained entries once more per backup: about half of `--wal-bytes`. The spool takes only space beyond the budget, so it never causes a refused write.
A disk without that space cancels the pin at 75% as before, with a warning, which `TestSlowCheckpointReaderFailsInsteadOfRetainingTheWAL` checks.
