# A10: a wall-clock step deleted backups and stopped the schedule

**Found by** an independent test of earlier leads, `wall_clock_step_deletes_backups.py`. The clock of the system shard's leader was 25 h
ahead for 5 s. Three backups of 90 s age were deleted, and a backup with a future time postponed the next one.

**Cause.** The leader compared its wall clock with the stored expiry and start times.

**Fix.** Every backup already has a hold on each data shard, whose opening is stored in shard time. That clock never runs faster than real
time. `ListHolds` now reports each hold's age, and a backup expires when the highest age exceeds its retention. No stored format or
command changes, so this covers the backups of earlier releases. A backup is due if the wall clock or the leader's monotonic clock says so, or
if the newest one lies in the future.

An export stores only a wall-clock deadline. The leader converts it to a monotonic one when it first sees it, and requires both to have passed.
If it had passed at first sight, the hold lasts 30 minutes from its opening. A leader whose clock is wrong at that moment can therefore
still end the hold of a longer export, which then fails with an error if an object that it needs is deleted.

**Tests.** `TestExpiryIgnoresWallClockAndSurvivesElections`, `TestScheduleContinuesAfterBackupWithFutureTime` and `TestExportHoldEndsOnlyAtItsTimeout`.

**Cost.** Time during which the cluster is stopped no longer counts toward the retention.

**Rejected.** A shard time in the registry entry: replicas of an earlier release would drop the field.

## Follow-up

Found by an independent test of this fix.

| Script | How it showed | Cause |
|---|---|---|
| `restarts_postpone_backup_expiry.py` | A retention of 20 s outlasted 48 s of uptime | An idle shard logged no time, so each restart lost the hold's age |
| `export_hold_has_wrong_duration.py --case restart` | A killed export's hold outlasted `--timeout` | The fixed 30 minutes |
| `wall_clock_ends_export_hold.py` | A clock 590 s ahead ended a hold of 10 minutes | The monotonic deadline came from the wall clock |

A hold is now a timer of its shard, which logs its time after an eighth of the newest hold's age. That costs about 60 empty entries per idle shard
and hourly backup, by arithmetic. An export stores its timeout in the fraction of its deadline's second, which replicas of every release preserve.
Its hold ends when its age exceeds that and the wall clock agrees. The exports of earlier releases keep the rule above.

Tests: `TestRestartsDoNotPostponeExpiryOnIdleCluster` and `TestExportHoldLastsItsTimeoutIfTheLeadersClockIsAhead`.
