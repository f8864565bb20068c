# A37: the return to the latest disks erased the recovered write

**Found by** an independent test of [the fix of A24](a24-rolled-back-majority.md) (`latest_disks_do_not_recover_shard.py`). The sections are in the order of the fixes.
[One rule](#the-latest-disks-protect-themselves) has replaced the earlier checks, and [the last section](#what-remains) lists what is open today.

**Symptom.** Two of three log nodes ran on earlier disks until a receipt stopped them, and then got their latest disks back. With `--write-count 1`,
a deleted record returned with status 200. With two writes, the shard answered 503, and the log advised emptying the two disks that had them.

**Cause.** The rolled-back shard had committed an empty entry of a new term. The third replica kept it, and won the next election.
The others refused to truncate only up to their stored commit index, which lacked the last write.

**Fix.** A restarted replica stays unconfirmed if a majority of the voters end in one term, with entries that its own committed entries have replaced (`checkMajorityHistory`).
It logs an error, and reports the reason `rollback`. Its last entry is the others' vote floor, so no leader is elected and no log changes. Every further start finds the same.
Once its directory is emptied, the shard continues with the recovered writes. No message or format changed.

That alone missed one of four runs of the script. The WAL stores a commit index only with the next entry, and checkpoints are 5 s apart.
So the first entry of a new term after a restart also starts a checkpoint.

Without a rollback the condition never holds, because a majority has every committed entry. With a rolled-back minority it needs a majority that once held an entry which was
replaced all the same: figure 8 of the Raft paper, with a disk copy from that moment, and no entry of the intermediate term on any of them. The replica would then stay out of service.

**Test.** `TestReplicaOfARolledBackHistoryDoesNotOverwriteTheLatestDisks` (3 and 5 replicas) fails without the check, and in most runs without the checkpoint.
The script got 503 in eight of eight runs, four of them with `--write-count 1`.

**Cost.** Up to one more checkpoint per shard after a start.

**Open.**

- The script still fails, because it expects service without the procedure of `docs/internals/log.md`. Both histories can hold acknowledged writes, so the operator must choose.
- With `--case record`, shards that had lost nothing stop until `commits/` is deleted. A record does not show that the entries which the latest disks lack were empty.
- The erasure is still silent if the third replica crashed between the empty entry and that checkpoint, or runs an earlier release. Its disk then looks like that of an ordinary deposed leader.
  The check also misses latest disks that end in different terms, and a new history that changed the configuration.

**Rejected.** Protecting every entry that a majority reports in its own term. The confirmation raises the term, so only the first replica to finish its poll would see that, and only once.

## Intact shards deleted segments of the latest disks

**Found by** an independent test of the procedure (`latest_disks_lose_merged_segments.py`). After it, collections of shards that had lost nothing answered 503, and `verify` reported missing objects.

**Cause.** Those shards kept serving on the earlier disks. They merged segments, and deleted the inputs after `--deletion-delay`. The latest disks still referenced the inputs.

**Fix.** A leader plans no deletion while its node reports the reason `rollback` for any shard. `Apply` is unchanged. The script then passed five of five runs.

**Test.** `shard` `TestDeletionWaitsWhileTheNodeReportsARollback` fails without the fix.

**Cost.** Until the operator has resolved the rollback, the store grows, and deleted data can outlast `--purge-age`.

**Open.** Deletions continue before the detection, and under a leader whose node has no stopped replica. The procedure names that case, and ends with `verify`.

## Two further open cases

An independent test of these fixes found both. Neither has had an attempt.

- A third replica that was partitioned instead of restarted writes no checkpoint, so it still erases the latest disks' write without an error (`unrestarted_replica_erases_latest_disks.py`).
- A restart during an object-store outage forgets the reported rollback, and deletes the segments that it had kept (`restart_resumes_deletions_during_rollback.py`).

## A restart during an object-store outage resumed those deletions

**Found by** an independent test of the two fixes above (`restart_resumes_deletions_during_rollback.py`). After the procedure, 3 to 6 of 8 collections answered 503.

**Cause.** The report of a rollback is in memory, and a start that cannot read the commit records has none. Leaders granted deletion jobs, which ran when the store returned.

**Fix.** `LogStatus.HasRollback` is also set until the node has read the records. The script then passed three of three runs.

**Test.** `TestLogStatusAssumesARollbackUntilTheCommitRecordsAreRead` fails without the fix.

**Cost.** A log node that has not read `commits/` since its start plans no deletions, also if the compactors reach the store. It logs a warning about the failed reads.

**Open.** Between that read and the next complete poll of the affected shard, the node may report no rollback. That lasts as long as a member of the shard is down.

## A replica that had not restarted erased the recovered write

**Found by** the same test (`unrestarted_replica_erases_latest_disks.py`). The third replica was partitioned during the lost write, and the operator omitted step 3 of the procedure.

**Cause.** With `--case receipt`, that replica exited on a receipt before it had stored its commit index, because only its own restart started a checkpoint.

**Fix.** An entry whose term exceeds its predecessor's by more than 8 also starts a checkpoint. The restart of a majority causes such an increase, because it takes the term from the clock.
The case then passed 21 of 21 runs, after 5 of 12 had failed without the fix. The printed remedy now says that deleting `commits/` does not release a shard that `checkMajorityHistory` has stopped.

**Test.** `TestReplicaThatRanDuringARollbackDoesNotOverwriteTheLatestDisks` failed two of three runs without the fix, and passed 40 of 40 with it.

**Cost.** Up to one more checkpoint per shard on the other nodes after a majority has restarted. It was not measured.

**Rejected.** A checkpoint at every change of the term. Each checkpoint visits all shards, so the handovers of up to 1,024 shards could run them continuously.

**Open.** With `--case running`, the third replica keeps running while the others return to their latest disks, and still erases the write without an error. No fix was tried.
`checkMajorityHistory` uses the answers to a restarted replica's polls. A running replica would need a new rule that excludes it from Raft, and an error in that rule would stop healthy shards.
Step 1 of the procedure prevents the case. An exit before the checkpoint ends is also still missed, as is a term that grows by at most 8 because the clock is wrong.

## The latest disks protect themselves

**Symptom.** `--case running`, above: a deleted record returned with status 200.

**Cause.** The check ran on the replica with the wrong history, and needed its restart and its stored commit index. The nodes that change their disks always restart, but checked nothing.

**Fix.** A poll names the last entry of the restarted replica, and each answer says in which change of the term its log has skipped that entry, if any.
A replica is not confirmed while one such gap has skipped the last entries of a majority that includes it (`majority_history.go`). Each member of that majority finds the same,
so the other replica has no quorum, and needs no rule that excludes it. Both extra checkpoints and the threshold of 8 terms are deleted.

- **No false alarm.** A voter counts only if its term is below the gap's next term, or if that term's first entry is committed and the voter ends before it. A majority stores a term before
  its first entry exists, and stores that entry before it commits. So without a rollback no majority counts. Every poll repeats the check, so a stale answer has no lasting effect.
  A rolled-back minority needs a copy with an entry that a majority held and that was replaced all the same, as in figure 8 of the Raft paper.
- **The evidence lasts.** The design that was rejected above failed because a confirmation raises the term. Here no holder of the entry is confirmed.
- **Any terms and configurations.** The gap covers latest disks that end in different terms. The majority is that of the holder's configuration.
- **One latest disk.** A replica that had stored the commit index of a lost entry was excluded only when the leader sent conflicting entries. A snapshot overwrote it silently. A committed gap now excludes it too.

**Tests.** These fail without the fix: `TestRunningReplicaDoesNotOverwriteTheLatestDisks` (3 and 5 replicas), `TestLatestDisksWithDifferentTermsAreNotOverwritten`,
`TestHistoryWithAnotherConfigurationDoesNotOverwriteTheLatestDisks` and `TestSnapshotDoesNotOverwriteCommittedEntriesOfOneLatestDisk`. The two earlier tests pass without their checkpoints.

**Cost.** Two optional fields in polls. Earlier releases ignore them, so a replica of such a release is not detected.
Latest disks that run an earlier release are protected only by a restarted replica that has stored its commit index.

## Deletions on other nodes, and of backups

**Found by** a review of the earlier fixes, and reproduced with the tests below.

| Who still deleted | Fix | Test that fails without it |
|---|---|---|
| A leader whose node has no stopped replica | A node that reports a rollback notifies all known log nodes every second. A notice suspends deletions for 10 minutes | `TestRollbackSuspendsDeletionsOnANodeThatSharesNoGroup` |
| A restarted node whose poll waits for a member | Deletions wait until some answer reaches the recorded entry | `TestDeletionsWaitWhileOnlyAStoppedMemberMayHaveARecordedEntry` |
| The sweep of backups | With `HasRollback` it only publishes manifests | `backup` `TestSweepDeletesNothingDuringARollback` |

**Cost.** One new RPC, which a healthy cluster never sends. Expired backups also stay while the system shard's leader has not reached the store since its start.

**Rejected.** Asking all nodes periodically, because idle traffic stays within a cell. A flag in Raft frames, which reaches only nodes that share a shard.

**A node that exits.** An independent review saw in the code that only a waiting replica caused notices. A node whose replica was confirmed before the evidence arrived exits instead, so the other nodes
kept deleting until it was restarted. It now sends one round of notices first, which delays its exit by at most 1 s. `TestNodeThatExitsOnALateCommitRecordSendsARollbackNotice` fails without that.

An independent test showed that the notice of an exiting node was never sent, because the process exits without closing its host (`exiting_node_sends_no_rollback_notice.py`).
The host now reports the error after the notices. `TestNodeThatExitsOnALateCommitRecordSendsARollbackNotice` disconnects the node at that report.

## Disks that return one at a time, or after a move

**Found by** a review of the rule above, and shown on real processes with `latest_disks_lose_last_write.py`. In the cases `sequential`, `moved-first` and `moved-last`, and in one of two runs of
`moved-together`, a deleted record stayed back, all nodes were ready, and `cluster status` reported nothing.

**Cause.** The rule needed a majority of the latest disks in one poll. A single one equals the disk of a deposed leader, so each was truncated in turn. A removed replica destroyed itself before any check,
even if it had stored the commit index of a lost entry.

**Fix** (`skip_record.go`). A restarted replica whose last entry a leader of a later term than its own has skipped stores a *skip record*: its ID and that term. It starts its poll again, which passes the record to the members.
A replica whose record completes a majority keeps its log, takes no part in Raft, and reports the reason `rollback`, which also suspends deletions. It is neither destroyed nor replaced by a snapshot.
An acknowledged write is on a majority, so at least its last holder to return keeps it.

- **No false alarm.** A record says that the disk had not voted in a term whose leader was already elected. That cannot hold for a majority. A rolled-back voter adds a false record only from a disk whose log ends later than
  at its vote. A false alarm would exclude the restarted replica, and no running one.
- **The shard keeps serving the other history,** as it does beside any diverged replica. Passing the entry on as a receipt would stop it, but would let one false record make healthy nodes exit.
- **The first disk cannot be kept.** Until a second one returns, all disks hold what a deposed leader and two restores of its disk alone would leave, and such a node must rejoin.

**Tests.** `TestLastOfTheLatestDisksKeepsTheLostWrite` fails without each part of the fix. `TestSkippedEntriesOfDeposedLeadersExcludeNoReplica` fails if records of different terms count together. The four cases of the script pass.
With a panic in `markDiverged`, 1,000 seeds of the simulation passed, but created only 14 records. So 1,000 schedules of a temporary test crashed isolated leaders, and restored one node's earlier images in any order,
among the faults of `TestRandomFaults`. They created 10,417 records, and excluded no replica.

**Recovery.** In the case `sequential`, the reporting node's disk and the earlier copies of the others brought the delete back. After a move they did not: the node had stored the other history's configurations, and waited for its new member.
That needs copies of the latest disks from before their start.

**Cost.** One more poll and one checkpoint per member when a deposed leader restarts with uncommitted entries. Up to 32 records per shard in the checkpoint, in a field that earlier releases ignore.
A diverged replica now suspends deletions until its directory is emptied.

## A superseded latest disk was discarded

**Symptom.** `--case emptied`, four of four runs. A holder had rejoined with an empty disk, so its peers rejected the latest one. It discarded that before any poll, and did not count toward the majority.

**Fix.** A rejected node first lets its replicas finish their polls, for at most 3 s, and keeps its disk while one reports a loss. Meanwhile it acts like any rolled-back minority, and the peers that know the later disk drop its frames.

**Test.** `TestSupersededDiskKeepsTheLostWrite` fails without the fix. The script's case passed three of three runs.

## A snapshot preceded the first answer of the poll

**Symptom.** `TestLastOfTheLatestDisksKeepsTheLostWrite/last_replica_returned` failed 7 of 210 runs. The last holder lost the acknowledged write, and reported nothing.

**Cause.** Its replica had been moved away and back, so the leader sent a snapshot for a new replica ID. Only `HoldsLostEntries` refused such a snapshot. That flag is not stored,
and each start derives it from the answers to its poll. In the failing runs the holder restarted, and the leader added a learner for the new process and installed its snapshot 50 ms later, before the poll had set the flag.
This file had listed the race as open and never observed.

**Fix.** An unconfirmed replica refuses a snapshot for a later replica ID until the sender has answered its current round, with a configuration that has the removal.
The other members get one election timeout to answer. A refusal also polls the sender, which the replica's configuration may lack.

**Tests.** `TestSnapshotBeforeTheFirstPollAnswerKeepsTheLostWrite` forces the order by failing the polls. `TestUnreachableVoterDelaysASuccessorSnapshotByOneElectionTimeout` bounds the delay.
Each failed 20 of 20 runs without the fix, and passed 20 of 20 with it. The flaky test is unchanged, and passed 200 of 200 runs.

**Cost.** A refused snapshot is retried after 0.5 s. An unreachable member extends the refusal to 0.6 s.

**Rejected.** Storing the flag, because that misses the first start on the latest disk. Waiting for a complete round, because that blocks the replacement of a failed voter.

## The evidence could disappear

A review of the open cases found that most were costly rather than impossible. One observation made them cheap: only a gap at the restart of a majority can skip a committed entry.
Skip records of such gaps are rare, because the vote floor of a restart covers every voter's last entry. So they can be handled strictly, while those of deposed leaders stay cheap.

| Case | Fix | Test that fails without it |
|---|---|---|
| Disks that were rolled back one at a time left a gap like an election's, which expired after 32 terms | A voter below its floor counts as restarted, and a voter that lowers its floor takes the term from the clock. The increase is at least 100 with any clock | `TestEveryPossibleLossRaisesTheTermMoreThanAnElection` |
| A gap expired after 16 further restarts of a majority | All dropped terms form one uncommitted gap. A disk within it leaves a skip record, and counts for the terms of earlier records | `TestLastOfTheLatestDisksKeepsTheLostWriteAfterItsGapHasExpired` |
| A skip record expired after 32 later ones | Only those of elections expire | `TestSkipRecordOfARestartNeverExpires` |
| The members crashed before their checkpoints | A member answers the poll only after it has stored the record | `TestAnsweredSkipRecordOutlastsAPowerLoss` |
| All members with the record were replaced. This was not on the list | A snapshot carries the records | `TestSkipRecordOutlastsAllMembersThatReceivedIt` |
| A successor's snapshot was accepted after one election timeout | A replica with such a record is not replaced, destroyed or discarded before a complete round | `TestSuccessorSnapshotWaitsForEveryMemberAfterARollback` |

**Why each loss has such a gap.** A leader without the entry needs the vote of a former holder. If that voter's poll saw the entry, it has lowered its floor since.
Otherwise all other holders had lost it before, and each was unconfirmed, below its floor, or had raised the term already.

**Cost.** The expired gap may contain no loss. Without a rollback it still excludes nobody, because a majority has voted in each term that had a leader. But if a majority of the disks return,
one at a time, to copies from before 16 restarts of a majority, the last one stays out of service until it is emptied. Lowering a floor now causes an election.

**Rejected.** Keeping every restart: a crash loop would grow each checkpoint without a bound. Treating expired elections like expired restarts: 32 elections between two restores of single disks would cause that false alarm.

## A notice in the store

**Symptom.** A cell that reached the store, but not the reporting node, kept deleting segments.

**Fix.** Reporting nodes overwrite one object per history with the store's time. Each deletion job and each sweep of backups first lists `histories/`, which shows the latest history and whether it has a notice.
A notice expires after 10 minutes, and one process renews it for at most a day, so neither a dead nor a removed node stops the purge for ever.

**Cost.** One listing per deletion job, whose length does not depend on the number of nodes. It was not timed. Jobs that have passed the check finish. During a notice, deletion jobs fail and back off.

**Rejected.** A poll by each log node would reuse `HasRollback`, but adds requests to an idle cluster, and lets deletions continue for one interval. A flag in the commit records needs a read per node.

**Tests.** `TestReportingNodeStoresANoticeFromTheClusterVersion`, `TestStoredRollbackNoticeSuspendsDeletions` and `TestSweepDeletesNothingDuringAStoredRollbackNotice` fail without the fix.

## What remains

Since the [start gate](../decisions/start-gate.md), all of this needs a shard that has served on the earlier disks: after a loss that no record covers, or after the operator's override. `--commit-record-sync` excludes the former.
If a majority of the latest disks returns, the shard or the last replica stops and reports it. Both logs can hold acknowledged writes, so the operator must choose.

Each proof gives two executions in which the deciding node has the same disk, messages and objects. A promise obliges it to proceed in the second, so it also proceeds in the first.
The voters are A, B and C. A leads, C is down, and no commit record or receipt covers the write w.

**1. Only a minority of the latest disks returns.** This is the default case of `latest_disks_lose_last_write.py`, `--case minority`.

- X: A and B store w. A acknowledges it, and all crash before a disk has the commit index. A and B start on copies from before w, and the shard continues. Then A alone gets its latest disk.
- Y: only A stores w, and all crash before B receives it. Nothing is acknowledged. A starts on its copy, and B on its only disk, which equals its copy in X. The rest is as in X.

After the crash, the executions differ only in B's unmounted disk and in the client's memory. In Y one disk was rolled back and nothing was lost, so A must catch up and rejoin (I3), which replaces w.
Storing the commit index on A before each acknowledgement would not help if B returned instead: B's disk is then equal to one whose acknowledgement never reached a leader that had not synced w.
Only a further synced round before each acknowledgement separates those, and that is a different write path, as `--commit-record-sync` is. Given the disks that one round leaves, no recovery procedure can.

Such a round would narrow the case, but no write path closes it. Some disk D stores w first, in a state that cannot depend on another disk's having it. Let D's node crash then.
The shard must continue without one node, so in X the client repeats w, and the others acknowledge it. Their disks then return to copies from before w, unnoticed as in A24. In Y the client does not repeat it, and the others crash at the time of those copies.
In both, D's node next starts on an earlier copy, the shard continues, and D returns. All mounted disks are equal. In Y only one disk was ever exchanged, so D must rejoin, and in X that erases the acknowledged w.
Only a record outside the log disks separates the two, so this case of A37 ends exactly when [A24](a24-writes-after-a-start.md#an-outage-of-the-store-stays-open) does.

The first pair also covers a second holder that returns after all disks with the first one's skip record were exchanged again.
A single disk that has stored the commit index of w is kept only until its gap expires. The state is bounded (I11) and the histories are not, so after enough restarts a log with w and one without it leave equal states.

**2. A superseded disk gets no answer.** Its node has rejoined with an empty disk, so its peers reject the old one, which is discarded after 3 s unless an answer shows a gap.

- X: the disk is the last holder of w, and every answer to its polls is delayed beyond the timeout.
- Y: nothing was lost, and the members in the disk's configuration have been retired, so they never answer.

In Y the node must rejoin, so the timeout is finite. For each finite timeout X exists.

**3. Deletions before the detection.**

- X: A and B store and acknowledge w, crash, and start on copies from time t.
- Y: both crash at t, and w is never sent.

All mounted disks and the bucket are equal. In Y deleted data must leave the store within `--purge-age`, so segments are rewritten and deleted. In X the latest disks still refer to them.

**4. Deletions on a node that no notice reaches.**

- X: A reports a rollback, and reaches neither the other nodes nor the store.
- Y: A has crashed, and nothing was lost.

In Y the purge is due although a minority is down. If A reaches the store, [its stored notice](#a-notice-in-the-store) stops the deletions.
The proof does not cover a node that reaches the store but may not write to it: its disk is below cluster version 2, or since its start no log node has confirmed that the bucket is not a copy. That stays open.
