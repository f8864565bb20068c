# B44: one slow compactor stopped all writes

**Found by** an independent test of request histories, `stalled_server_disk_stops_cell_writes.py` and `slow_compactor_link_stops_all_writes.py`. With one
server's disk frozen, or one compactor's link at 100 KB/s, the WALs filled and all 60 collections got 429, beside healthy compactors.

**Cause.** A flush that was blocked in the disk cache or in the read of the log renewed its lease for 5 minutes. Only a failed upload
[suspended](b5-failing-compactor-keeps-jobs.md) a compactor.

**Fix.** The reply to a poll lists the pack and delta flushes that have run for 10 s and that the poller could acquire. A compactor without a slow flush
of its own revokes them. The slow one learns that from its next renewal, cancels its pack jobs and is suspended. No command changes, and earlier
releases ignore the list. The scripts then had no refused write.

**Tests.** `TestFlushesLeaveABlockedCompactor` fails without the fix. `TestFlushThatIsSlowOnEveryCompactorCompletes` caught a first version with a fixed
backoff of one minute between revocations: compactors that lost the race for the job revoked it again after each minute.

**Cost and limits.** A flush that is slow everywhere although uploads are fast starts again on each compactor of its shard once in 5 minutes, and suspends each but the last
for 15 s. For a minute after a slow flush, a compactor acquires pack flushes 1 s later. The takeover needs this release on the leader and on the healthy
compactor. A large merge that is blocked on a disk still keeps its lease for 2 hours, which delays its shard's deletions.

**Rejected.** A timeout in the leader cannot distinguish one slow compactor from a slow object store, on which no flush would ever complete.

## Regression and gap: past flushes do not show the present rate

**Found by** an independent test of this fix. With four compactors and every PUT at 0.8 MB/s, they revoked each other's flushes until 30% of the writes
got 429 (`slow_store_revocations_refuse_writes.py`). After a store outage of 15 s, the original bug recurred (`store_outage_disables_flush_takeover.py`).

**Cause.** A compactor counted as fast unless it had had a slow flush within 5 minutes. An idle, slow one passed that test, and a recovered one failed it.

**Fix.** Before a revocation, a compactor uploads a probe of 8 MiB below the slow job's prefix, with a timeout of 2 s. The backoff of 5 minutes starts only when
it loses a flush, or its own takeover was slow too. A compactor that has just revoked a flush does not yield it.

**Tests.** `TestIdleCompactorWithASlowStoreRevokesNoFlush` and `TestCompactorRevokesAFlushSoonAfterItsOwnSlowFlush` fail without the fix.
`TestSlowFlushCompletesAlthoughEveryProbeIsFast` caught a first version without a backoff for the compactor that lost the flush.
`TestRandomHistoryMatchesModel` caught probes that shared a key.

**Cost and limits.** While another's flush is slow, a compactor uploads a probe about every 10 to 17 s. If that job
commits, the orphan sweep deletes the probe. The probe does not measure the CPU.

## Regression: the probe had an absolute threshold

**Found by** an independent test of the probe, `slow_probe_disables_flush_takeover.py`. With every PUT at 4 MB/s and one compactor's link at 50 KB/s,
no flush was revoked, and up to 2,496 writes got 429.

**Cause.** The probe required 4 MiB/s, however slow the job's holder was.

**Fix.** The required rate is now relative to the flush's duration. The probe has 8 MiB at 10 s and shrinks in inverse proportion, so a success shows that
this compactor would already have uploaded the largest pack. A poller counts the duration from the first reply that lists the flush, so no RPC changes.
A probe justifies only the revocation of flushes that are old enough for its size.

**Tests.** `TestCompactorWithASlowStoreRevokesAMuchSlowerFlush` fails without the fix. `TestSlowFlushCompletesAlthoughEveryProbeIsFast` now recognizes
a probe by a minimum size, so that the smaller probes are fast too.

**Cost and limits.** A takeover takes at least 42 MB divided by the rate per request (42 s at 1 MB/s), plus up to 17 s between probes. A WAL that fills sooner
still refuses writes meanwhile. A flush that takes longer than that on every compactor starts again on each once in 5 minutes, now also with a slow store.

**Rejected.** A timeout that grows with the flush's duration tests the same rate, but the probes would take a growing share of a saturated link.

## Regression: the probe ignored log reads

**Found by** the same independent test, `slow_log_read_revocations_refuse_writes.py`. Four compactors that each received 2 MB/s from the log revoked each
other's flushes until 30% of the writes got 429.

**Cause.** The store was fast, so every probe succeeded.

**Fix.** A probe first reads the slow job's own log, up to four times its upload size, within 2 s. It uses the existing reads of a job.

**Tests.** `TestIdleCompactorWithSlowLogReadsRevokesNoFlush` fails without the fix. The script had no revocation and no 429 in its three complete runs.
On overloaded cores, `slow_store_revocations_refuse_writes.py` failed one of five complete runs, after a failed upload and without a revocation.
4c73e20 failed one of two, with a single 429. Whether the probes' reads contributed is not known.

**Cost and limits.** A probe reads about 32 MiB at most from the leader, outside the memory budgets. A small job passes the probe on a slow link too, and a success
is reused for 10 s, so equally slow compactors can still revoke flushes of mixed sizes.

## Regression: the log probe delayed a takeover

**Found by** an independent test of the log probe (`log_probe_delays_flush_takeover.py`). At 4 MB/s from the log, the healthy compactor needed about 60 s instead of 22 s,
and up to 86 writes got 429. The probe reads four times its upload, so the delay is about 168 MB divided by that rate.

**Cause.** A flush was acquired first, and then waited for its shard's read slot. Its duration therefore did not bound its compactor's rate, and the factor of four
compensated for that. The probe also shared the link with the prober's own flush.

**Fix.** A flush is acquired only with the slot, the probe holds the slot too, and the factor is removed. One rule then covered reads and uploads: a compactor revoked a flush
if it would already have transferred the largest pack. Without the slot for the probe, the script's tails were 35 s; with it, 23 to 33 s, and no write got 429.

**Tests.** `TestCompactorWithSlowLogReadsRevokesAMuchSlowerFlush` and `TestCompactorAcquiresNoFlushWhileItReadsAnother` fail without the fix.

**Cost.** A probe delays the prober's next flush of that shard by up to 2 s. An acquisition no longer overlaps the previous flush's read.

**Rejected.** A second compactor could run the same job without a revocation, and the first commit would win. That needs no probe, but two writers would share
one epoch's keys, and it doubles the load on a saturated store.

## Partly undone: the flushes of several shards share a link

**Found by** an independent test of that fix, `equal_compactors_revoke_flushes_of_several_shards.py`. With six shards and two compactors at 4 MB/s, 3 of 5 runs had
revocations and 429s.

**Cause.** The read slot is per shard, so a flush's duration bounds its compactor's rate only in a cluster of one shard.

**Fix.** The factor is now the shard count, up to four. The script then had no revocation in 6 runs. `TestEqualCompactorRevokesNoFlushesThatShareALink` fails without it.

**Rejected.** With one read slot for all shards, a shard with a slow leader would stop the flushes of the others.

**Open.** From four shards on, the takeover is therefore as late as before. `log_probe_delays_flush_takeover.py` has one shard and passes, but with
`--shard-count 4 --import-row-count 12000 --import-collection-count 60`, 161 writes got 429. A fix needs each compactor to report its own transfer rate.

## A merge on a stalled disk kept its lease

**Found by** reading the code, and shown by `stalled_disk_keeps_merge_lease.py`: another collection's deleted record was still stored after 100 s at `--purge-age 15s`.

**Cause.** The renewals need no disk, and a running drain or merge delays all deletions of its shard.

**Fix.** Such a job probes its disk cache every 10 s. A probe that blocks for 20 s ends the renewals, and stops the acquisition of drains and merges until it returns.
The script's record is now purged after 25 to 42 s. The probe does not sync, because a merge's own writes could then abort it on every attempt. It therefore
detects a hung device only once the file system blocks.

**Test.** `TestMergesLeaveACompactorOnlyIfItsDiskIsStalled` fails without the fix.

**Open.** A slow link does not move an indexed flush or a merge. Their duration is mostly CPU time, so a transfer probe cannot show that another compactor is faster,
and a revocation would discard the work of a healthy bulk load. The leader still revokes an indexed flush that retains a WAL that is 70% full, so
`slow_compactor_keeps_indexed_flush.py` has no refused write, but its tail exceeds `--flush-age`.

A rule that releases each slow task once was [tried for uploads](b64-saturated-link-stops-medium-flushes.md), and not for reads.
Slow reads complete today. Equally slow compactors would each discard their reads and pause, which caused the 429s of the regressions above.

## An intermittent test failure

`TestJobsLeaveAPrimaryThatFailsThem` failed 16 of 600 runs with a leaked probe. Its faulty compactor had a separate, empty store, so it listed nothing below a
revoked job's prefix and reported the deletion as done. It now lists the shared store.

## Two shards: no regression was found

An independent test saw the 429s with two shards too, in 4 of 9 runs (`late_takeover_refuses_writes_with_two_shards.py`). They did not occur in three runs before `accb95b`.
That script was not kept, so the comparison used `log_probe_delays_flush_takeover.py` of `48421bf` with `--shard-count 2`. Runs with a 429:

| Import | Parent of `accb95b` | `accb95b` | `4e66623` |
|---|---|---|---|
| 8,000 rows in 40 collections | 3 of 4 | 0 of 4 | 1 of 4 |
| 4,000 rows in 20 collections | 2 of 6 | Not run | 0 of 6 |

The parent fails more often, so nothing was undone. `accb95b` itself has the smaller probe that caused revocations between equal compactors.

## Fixed: compactors report their rates

A compactor's polls list each job that has waited 8 s for one kind of transfer, with an upper bound on the rate of all its transfers of that kind. The leader passes that on
without replicating it. Another compactor revokes the job if a probe shows twice the rate. The bound counts unfinished transfers as complete, so an equal compactor cannot pass the probe.
The rule by duration remains for a flush that is blocked elsewhere.
The fields need no cluster version. They occur only in reads and their replies, `52382ff` ignores them, and the revocation is an existing command.

In one run each of `slow_link_keeps_indexed_flush.py`, the oldest tail was 15 s old, and 12 s with four shards and 60 collections. No write was refused.
`TestMergeWithSlowReadsMovesOnlyToAFasterCompactor` covers merges.
