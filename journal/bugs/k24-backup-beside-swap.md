# K24: a backup beside a swap restored a state that never existed

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An application filled a successor, swapped the names and deleted the retired collection while a backup ran. The restored `notes` was empty or absent in up to 13 of 24 tenants.
With the documented change of the embedding model it had a deleted record and lacked an added one. There was no fault, and `verify --backup` passed.

**Cause.** Each log node took a shard's checkpoint only when it was ready to upload it, so the checkpoints were seconds apart, in any order. The restore took the names from one time, the records from another, and every deletion from the latest.

**Fix.** A backup takes a cut. The catalogs delay renames, swaps, deletions and undeletes, every replica pins a checkpoint, and the catalogs continue. The uploads follow.
Each catalog counts those commands, and the cut is repeated if a count or a leader has changed, so no result depends on the pause or on a clock. The pause ends with the cut, or after 2 s, which each of five attempts doubles.
The restores of a cluster and of a tenant are unchanged. No command or stored field is new, so it works below the finalization.

**Rejected,** by reasoning.

| Option | Result |
|---|---|
| Start again after each swap or deletion, as for a replaced fork | With 40,000 tenants, one always falls into 14 s of uploads |
| Pause those commands for the whole backup | Deletions would get 429 every hour |
| Take the catalogs first, and keep what is deleted later | The name then refers to the retired collection, whose records the application may have deleted since. It also needs two checkpoints per shard |
| Pin one replica per shard | A node that lacks the object store would fail every backup |

**Failed attempt.** The pauses of three concurrent slow backups overlapped, and a deletion got 429 in `TestBackupBesideRestoresFromTheBinHasEveryRecord`. A series of pauses now ends after 5 s, or after its longest one.

**Tests.** `TestBackupBesideReplacementsHasTheRecordsOfEachName` and `TestBackupBeforeFinalizationHasTheRecordsOfEachName` fail without the fix. `TestStalledBackupDelaysADeletionOnlyBriefly` checks the bound.

**Cost.** Those commands wait for the cut. If cuts take over 8 s beside such commands, the fourth and fifth attempt can make them fail with 429. Every replica stores one more local checkpoint, and retains its WAL until its shard is uploaded.
If all pins of a shard are lost before its upload, the backup starts again if the shard has a further replica, and otherwise fails. There are three new RPC methods.

Three servers with 36 shards, 40,000 tenants and S3 latency shared three cores with 32 clients, which sent about 500 swaps and deletions per second. Three backups took 2.4 to 2.6 s, and one with a paused server 3.6 s.
No request failed. The slowest took 0.45 to 0.82 s, and 0.11 s without a backup.

**Limits.** While a replica runs an earlier release, backups take unpinned checkpoints, and keep the bug. Existing backups cannot be repaired.
Two collections are still at different instants of the cut, so a record that an application moves between them within it can be in neither.

The pins made backups fail under load ([K33](k33-backups-fail-beside-writes.md)).

**An unfinished undelete.** An independent test of the operator's tools, by a model, paused a query node during undeletes, and 19 of 20 backups failed, as with `7af6b8b`. The four attempts followed each other at once, and the catalog's leader needs up to 2 s to finish such an intent.
A backup now waits for that, with forks paused, before it starts again (`TestBackupWaitsForAnUnfinishedUndelete`, which fails without the wait).
