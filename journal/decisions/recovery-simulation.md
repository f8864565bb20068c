# Restores and accepted losses in the simulation

**Problem.** Most severe bugs of `7af6b8b` were where a restore or an accepted loss met another feature, and the simulation did neither.

**Design.** A seed of `TestRecoveryUnderFaults` has one or two recoveries, in any order. Each recovery point is at a random time in a period of faults, slot moves and requests, and another such period follows the last recovery.
A backup that fails during the faults is repeated after them. Each client logs its model after every step. The recovered cluster must have a state from between the start and the end of the backup, or from the instant of the disks' copy, and the model continues from it.

| Subject | Check |
|---|---|
| Records | Every read and the change feed equal the model, also with a cursor of the lost period |
| Idempotency keys | Earlier writes are replayed throughout. None has an effect, and a lost one is always refused |
| Versions | No pair of ID and version names two rows, in any cluster or history. A deletion with a version from before the recovery gets 409 |
| Forks and undeletes | A collection or a bin entry has the rows of the recovery point, and none has rows that the client never had. With a purge age of 5 s it may be missing |
| Expiry | Records keep their bounds, those of the lost period stay absent, and expired IDs are written again |
| Blobs | No manifest names a deleted object. No key of a store gets two contents, also across histories. None leaks, and a last backup verifies |
| Catalog and data shards | They agree on the live collections, and on the tenant, database name and ID, space and TTL flag of each |

**Not covered.**

- A rollback of only a majority, or of disks to different instants, and so lost collections and most of the reconciliation. All log disks return to one instant, with the steps of `accept-loss --offline`.
- Damaged, added or removed log disks, and deletions of segments, in a period that is rolled back. Periods that end with a restore, and the last one, have them.
- Undetected rollbacks, upgrades, wrong clocks, and the concurrent clients of the history check with their swaps, transactions and partition of a deletion.
- The check that no entry's last copy is deleted.

**Results.** It found no bug of the product. Seeds 1 to 200 pass, at 5.6 s of CPU time each.
An earlier version failed in 1 of 158 seeds, because a blob stayed for over two minutes. A shard that is added after an accepted loss opens a hold for that history, and only the periodic sweep releases it, 10 minutes later.
That is within the purge age, so the test now deletes a backup, which starts a sweep, before it looks for leaks.

| Removed mechanism | Result |
|---|---|
| New generations of idempotency keys (K15) | 1 of 12 seeds failed: a lost write got 200 |
| The history key of versions (J7) | 5 of 5 failed |
| The jump of job epochs in a new history | 4 of 6 failed: a key got two contents |
| The removal of borrowed blobs in a restore (K1) | 5 of 10 failed by a shard's invariants. Without those, none of 18: the loss needs a particular order of shrinking within the deletion delay |
| The discard of frozen slots in a restore (K3) | 6 of 7 failed, in the verification of a backup during a paused move |
| The removal of change feeds in a new history | **Not detected** in 18 seeds |

This test has since become two operations of [the one simulation](one-simulation.md), and `make test-mutations` repeats all rows but the last.
