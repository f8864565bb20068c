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
