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

**Cost and limits.** A flush that is slow everywhere starts again on each compactor of its shard once in 5 minutes, and suspends each but the last
for 15 s. For a minute after a slow flush, a compactor acquires pack flushes 1 s later. The takeover needs this release on the leader and on the healthy
compactor. A large merge that is blocked on a disk still keeps its lease for 2 hours, which delays its shard's deletions.

**Rejected.** A timeout in the leader cannot distinguish one slow compactor from a slow object store, on which no flush would ever complete.
