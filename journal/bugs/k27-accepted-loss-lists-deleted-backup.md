# K27: a deleted backup was listed again after an accepted loss

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `backup list` showed a backup that had been deleted in the lost period. `restore --backup latest` selected it, and failed with a missing checkpoint.

**Cause.** The rolled-back registry still had its entry, and the sweep publishes every manifest that the store lacks, because a creator can crash after its commit.

**Fix.** The start of a history drops each earlier backup whose manifest is not stored. The sweep can run before that, or after an undetected rollback, so it also publishes no manifest without its checkpoints.

**Tests.** `TestAcceptedLossListsNoDeletedBackup` and `TestSweepPublishesNoBackupWithoutItsCheckpoints` fail without the fix.

**Cost and limit.** A late publication lists one key per shard. A backup that was committed and never published before the loss is dropped; its creator had not reported it.
Before the loss is accepted, a deleted backup can still return if another backup has kept all its checkpoints.
