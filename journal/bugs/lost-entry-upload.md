# A node stopped for a rollback before it had uploaded the lost entry

## Problem

`TestReplacedRecordStillShowsARolledBackMajority` sometimes timed out while it waited for the first upload of node 1.
In every failed run, node 1 had already stopped with the correct error, so the rollback was not missed.
The recent change that discards a poll's answers was suspected, but `8c53c575` fails in the same way.

## Cause

1. Node 1 is still unconfirmed when the object store returns. It reads its own record first, and finds nothing to upload.
2. It reads the record of node 0 and finds the rolled-back majority. The lost entry waits for the next upload, 500 ms later.
3. An unconfirmed replica receives that entry at once. It is confirmed, catches up, and stops the node after 150 ms.

## Fix

`ReportLostEntry` now starts the upload immediately. The existing test is unchanged.

A slow or failed upload can still follow the stop, or be omitted. That hides no loss: the other members have the unchecked
restart, and the earlier records still show the rollback. Excluding the replica at once was not tried, because it would change
which nodes stop and which wait, and it adds no evidence.

`TestRollbackFoundBeforeConfirmationIsReported` forces this order. Its case with working uploads failed in 20 of 20 runs
before the fix, and in none of 250 after it. Its case with rejected uploads passes before and after: all three nodes stop,
and no write succeeds after their restart.

| Version | Failures of the existing test, in eight processes on nine busy cores |
|---|---|
| `8c53c575` | 5 of 2,000 |
| Before the fix | 4 of 2,000 |
| After the fix | 0 of 4,000 |
