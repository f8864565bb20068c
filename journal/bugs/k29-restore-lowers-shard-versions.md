# K29: after a lost finalization, a restore lowered the versions of the data shards

**Found by** an independent test of restores and rollbacks, by a model.

**Symptom.** The system shard returned to disks from before the finalization, and some data shards did not. After the accepted loss, each backup passed `verify`.
Its restore panicked, or gave a cluster whose collections with expiry times answered 503.

**Cause.** The restore copied the system shard's version to every checkpoint, on the assumption that no shard's is higher. The running cluster also kept that difference for `--finalize-delay`.

**Fix.** The restore gives every checkpoint the highest version of any. The system shard's leader repeats a finalization that a data shard reports as soon as every node's binary supports it.

**Rejected.** Raising the version without regard to the binaries. A rollback of whole machines brings earlier binaries back, and they would stop.

**Tests.** `TestRestoreLowersNoShardToTheVersionOfTheSystemShard` and `TestSystemShardRepeatsAFinalizationThatADataShardHasKept` found version 2 before the fix.

**Cost.** None.
