# A24: a rolled-back majority lost writes with status 200

**Found by** a review of the fault model, and reproduced by an independent test with `rolled_back_majority_loses_writes_silently.py`.

**Symptom.** Two of three disks, or the only one, returned to copies that were 8 s old. An added record was gone and a deleted one was back. `49a45f1` answered 503.

**Cause.** [The restart rule](../decisions/restart-rule.md) asks only the other members' disks. If all holders of a write are rolled back, no disk has a trace of it.

**Fix.** Each log node uploads a commit record: per shard, the last applied entry of the current term, and the configuration. A start reads the records of all
nodes, and takes their maximum as one more answer to its poll. The vote floor is then above every log, so no leader is elected, and the replicas report the reason `rollback`.

- Unlike [the witnesses](../decisions/rollback-witnesses.md), no acknowledgement depends on a record. Safety for a minority still rests on the poll alone.
- A record holds only committed entries, so it stops no shard that has an intact majority.
- Only an entry that was committed in its own term is recorded, because every log that ends at a later position contains such an entry.
- A node merges its earlier record before it uploads, so a rolled-back disk does not erase the evidence.
- The record moves to a new key after 120 uploads. Otherwise a versioned bucket would keep 170,000 versions per node and day.

**Tests.** `multiraft` `TestRollbackOfAMajorityStopsTheGroup` (1, 3 and 5 replicas) and `TestRollbackIsDetectedWhenTheObjectStoreReturns` fail if a start ignores the records.

**Cost.** Up to two small PUTs per second for each log node that applies entries, and one LIST and one GET per log node at a start. An unreachable store adds 3 s to a restart, and 0.5 s to a stop.
An operator who restores all log disks on purpose must delete `commits/`.

**A gap after each start.** An independent test of this fix showed that uploads wait about 3 s for [the registration](a11-disk-copies.md), so a clean stop in that time uploaded nothing
(`no_commit_record_after_restart.py`). A stop now waits up to 4 s for the permission to write. `node` `TestShutdownBeforeTheConfirmationUploadsACommitRecord` fails without that.
A crash in those 3 s still leaves their writes unrecorded. An earlier upload would let a copy that is about to be rejected record its own history, which would stop the original at its next start.
Delaying acknowledgements instead would add 3 s of unavailability to every restart of a majority. The second was [built later](a24-writes-after-a-start.md).

**An undecodable record.** An independent test of this fix pointed out that one such object below `commits/` failed the read of all records, so a node neither
checked nor uploaded any. It is now logged as an error and skipped (`TestRollbackIsDetectedBesideUndecodableObjects`). What only that object recorded is lost.

## Outages of the object store

**Found by** an independent test of the fix, with the cases `write`, `crash` and `start` of `rollback_in_store_outage_is_undetected.py`. Each returned a deleted record with status 200.

| Evidence that was not used | Fix | Test that fails without it |
|---|---|---|
| A record that becomes readable after the start. The new history had repeated its term, stayed below it, or truncated its index | The restart of a majority takes the clock as its term, and the checkpoint keeps the last 32 changes of the term. A committed position inside such a change is lost | `TestLateCommitRecordShowsARollbackAfterElectionsAndTruncation` |
| The same, with a later term than the new history | The record raises the term and the vote floor of a running replica | `TestLateCommitRecordOfALaterTermDeposesTheLeader` |
| The query node that acknowledged the write | Replies carry a receipt, which each new leader must check (`receipt.go`) | `lognode` `TestReceiptOfAClientStopsARolledBackShard` |
| A poll answer of a learner, or of a voter that is rolled back afterwards | Answers carry a receipt | `TestReceiptOfAPollShowsConsecutiveRollbacks` |
| A record whose GET response was corrupt | A checksum, and three reads | `TestOneCorruptResponseHidesNoRollback` |

- **No false alarm.** Every leader of a later term has every committed entry. So only a loss puts a committed position between the last entry of one term and the next term,
  whatever the clocks say. A leader of an earlier term than a receipt may just be deposed, and only steps down.
- **An accepted loss.** A receipt names the random ID of a commit record, and counts only while that record exists. Query nodes therefore need no restart after the operator has
  deleted `commits/` (`TestDeletionOfTheCommitRecordsVoidsReceipts`).
- **A key that is listed but not found twice** counts as deleted. It used to fail every read of the records, so no receipt could be voided (`view_keeps_lost_history_after_log_rollback.py`).
- **Each record is checked**, because the maximum of all records can belong to the new history.

**Cost.** 25 bytes per reply to a write, and about 5 more bytes per term in a Raft message after a majority has restarted. One more route request when the same node is elected again.

**Rejected.** A random term: the system shard ignores the reports of a leader with a lower term, so the map would stay stale after an accepted loss. Storing the position at which
a start continued without the records: a rollback of one disk would restore it beside later records, and stop an intact shard.

## Gaps in the receipts

**Found by** an independent test of that change.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `poll_receipt_stops_only_one_replica.py` | Only the polling replica had the receipt, and the other two kept serving | Poll requests pass receipts on | `TestReceiptOfAPollShowsConsecutiveRollbacks` |
| `receipt_without_record_id_is_ignored.py` | After a start without the store, no node knew a record's ID | The checkpoint stores it | `TestReceiptOfAStartWithoutTheStoreStopsTheNodeAfterItsUpload` |
| `node_exits_before_uploading_lost_entry.py` | The node exited with the only copy of the evidence | It exits only after the upload | The same |
| `past_clock_error_disables_receipts.py` | A term ahead of the clock repeated | It grows by a random amount below 65,536 | `TestRestartsFromATermAheadOfTheClockTakeDifferentTerms` |

The return to the latest disks is [A37](a37-return-to-latest-disks.md).

## Receipts ended with the query node

**Found by** a review of the argument below, which had assumed that a query node stores nothing. With the store down, a rollback after a restart of the query node returned a deleted record with status 200.

**Fix.** A query node writes its receipts to `receipts.json` every 0.5 s and at a clean stop, and loads them at its start. That equals a process that was paused, so it adds no false alarm, and the deletion
of `commits/` voids them as before. No request waits for the file.

**Test.** `node` `TestRestartedQueryNodeDetectsTheRollbackOfItsWrite` fails without the fix. `rollback_without_receipt_is_undetected.py` still fails, because it kills the query node right after the write.
Copies of it that stop the node cleanly, or kill it 1 s later, failed before and passed three of three runs each.

**Cost.** Up to two file replacements per second on a query node with writes. One took 1.6 to 2.1 ms with 1,024 shards, on a shared machine.

## A killed query node lost its last receipts

**Found by** the script above, which returned a deleted record in five of five runs.

**Fix.** The file `receipts` has one checksummed slot per shard. One goroutine overwrites the changed slots, and a write is answered after that, so the page cache has its receipt when the process is killed.
An error does not fail the write. Once a write of the file takes over 2 ms, no request waits until another has been faster. A background `fdatasync` follows every 0.5 s, because an overwrite could otherwise stay in memory for 30 s.

**Tests.** `TestRestartedQueryNodeDetectsTheRollbackOfItsWrite` now crashes at the reply, and fails with periodic writes. `TestDamagedReceiptSlotIsIgnored` covers the format. The unchanged script got errors in five of five runs.
It now also empties the query node's directory, which shows what remains.

**Cost.** One client sent single upserts, in three alternating runs on four cores of a shared machine. The median was 0.88 to 1.13 ms before, and 0.85 to 1.21 ms after. The query node's CPU time per write rose from 180 to 209 µs to 247 to 320 µs.
Concurrent writes share a batch, which was not measured. With a file whose opening failed, blocked, or took up to 8 ms, no write failed, and the median was 1.05, 1.13 and 1.17 ms.

**Rejected.** A mapped file needs no system call, but a page fault on a stalled disk would block the garbage collector, and so the process.

## Elections displaced the evidence

**Found by** a review of the limits below. A replica kept its last 32 changes of the term, so 32 elections and a truncation hid a rollback from a late record, receipt or latest disk.

**Fix.** Among the older 16 changes, a replica drops ordinary elections before restarts of a majority. Each change is evidence by itself, so the selection adds no false alarm.

**Test.** `TestLateCommitRecordShowsARollbackAfterManyElections` fails without the fix. The case was not run on real processes.

## Writes were acknowledged without their receipts (G8)

**Found by** an independent test, which read the file after each reply. With pauses of 5 ms and the file on tmpfs, 27 of 12,370 acknowledged writes were missing.

**Cause.** The limit of 2 ms was wall time, so a descheduled process looked like a slow disk. Reading the code showed a second case: the client acknowledged a repeated command's result from a later term, but dropped its unchecked receipt.

**Fix.** The wait is counted in steps of 10 ms, and a pause of any length takes one step. Steps take tokens from a bucket of 50, which gains 10 per second. A stalled disk therefore delays writes once, by 0.5 s.
The descriptor stays open. A result from another term is requested again on a checked route.

**Rejected.** A fixed, longer timeout: a disk that always stays just below it would slow every write.

**Tests.** `TestRequestsWaitForTheirReceiptsUnlessTheDiskIsSlow` and `TestResultOfAnUncheckedTermIsNotAcknowledged`. The reproduction missed none of 13,605 writes in three runs. [F46](f46-stalled-disk-delays-exit.md) remains, because a thread still writes to the frozen disk.

## What remains undetectable

A write is lost without an error if all of these hold:

1. Every disk that has it returns to a copy from before it.
2. No commit record that covers it has reached the store: the log nodes crashed within 0.5 s, or the store was down until they stopped.
3. No process that has its receipt runs, and none has stored it: its query node lost power before the sync, crashed while its file was slow or failing, or lost its directory. In a server, the same rollback can take that directory.

All disks, the store and all memory then hold exactly what a power loss before the write would have left, and after that the cluster must resume. No check at a start can separate the two.
Only evidence that is stored outside the log's disks before each acknowledgement would, and there are three locations for it:

| Location | Why not |
|---|---|
| The object store | Every write would wait for a PUT, and fail during an outage. It is [an option](../decisions/commit-record-sync.md) |
| The remaining replicas | One stopped node would stop all writes, and a rollback of all disks would still be missed |
| A sync of the query node's disk | Every write would wait for a disk that the cache saturates, and fail while that is full or stalled. The disk is disposable, and a server shares it with its log |

By the same argument a shard must serve while a receipt is unreachable, or a power loss would need every query node. So requests can see the loss
until the holder of the receipt next uses the shard. The [start gate](../decisions/start-gate.md) waits for unreachable records.

Three limits are not inherent. Evidence is missed if it arrives after the truncation of its index and 16 or more further restarts of a majority, or 32 further terms if the disks were rolled back one at a time. Nodes of earlier releases issue and keep no receipts.
A restarted learner has no receipt, so it reports its diverged log and leaves service, but does not stop the shard.
