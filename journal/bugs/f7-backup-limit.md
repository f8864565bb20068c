# F7: backups and exports stopped at 1,024 retained backups

**Found by** an independent test of backups, `schedule_stops_at_1024_backups.py`. By arithmetic, `--backup-interval 1m` had no backup for 7 of 24 hours.

**Cause.** The registry refuses more than 1,024 entries, and the schedule filled it.

**Fix.** From 1,000 entries on, the schedule first deletes the scheduled backup with the closest neighbors. Backups continue at the interval,
span the whole retention, and leave entries for exports.

**Test.** `TestScheduleContinuesAtTheRegistryLimit`.

**Cost.** With such settings, some scheduled backups end before their retention. Each is logged. Those of `backup create` are never deleted early.

**Rejected.** Refusing the flags would stop nodes from starting after an upgrade. A higher limit changes what a logged command does.

## Follow-up

An independent test of this fix found that manual backups could still fill the registry, and stop exports. `backup create` is now refused from 1,012
entries on. Test: `TestManualBackupsLeaveEntriesForExports`.
