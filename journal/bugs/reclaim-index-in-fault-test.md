# A follower at its WAL budget did not converge in the random fault test

**Found by** repeated runs of `multiraft` `TestRandomFaults/seed=3`. It failed 1 of 200 runs, and 2 of 200 at e462288.

**Symptom.** A follower heard its leader, but stayed behind for a minute.

**Cause.** The test's application ignored `LogStatus.ReclaimIndex`, which the shard's scheduler obeys. In all three failures with a state dump, the follower had used its
whole WAL budget, the other group retained its oldest file, and that group's leader had a `ReclaimIndex` above its retained index. The lagging group's leader held its appends,
as [the manual](../../docs/internals/log.md) says. The test's clients release payloads only by the `DiskUsage` of a quorum, and stop before the comparison.

**Fix.** The product is unchanged. While a group lags and one of its nodes is at its budget, this test now obeys the `ReclaimIndex` of the other group, after it has verified
that group's replicas and payloads. Seeds, faults, timeouts and assertions are the same. 780 of 780 runs then passed, with 18 such releases.

**Test.** `TestFollowerAtItsWALBudgetResumesWhenAnotherGroupObeysReclaimIndex` builds the state, requires the lag, and requires convergence within 5 s of the release.

**Not built.** Relocating the entries of a replica that has a leader would help only while the retained entries fit into the budget. The test lets each of two groups retain half of it.
