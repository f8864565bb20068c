# K22: a rollback to before a replica's move stopped shards without a report

**Found by** an independent test of the replicated log, by a model.

**Symptom.** Two of a shard's three nodes returned to snapshots from before their replicas moved away and back. `cluster status` named no reason or remedy, and the alert's metric was 0.

**Cause.** Only a restarted replica reported a wait. The old replicas had learned of their removal, and the intact one had not restarted.

**Fix.** A replica without a leader already polls its members. It now reports the reason `data` if so many voters answer without their replicas that the others are no majority.
The remedy names the latest disks first, which works since [K4](k4-latest-disks-discarded.md), and otherwise a backup.

**Test.** `TestRunningReplicaReportsAMajorityThatIsOlderThanItsReplicas` fails without the fix, and then applies the remedy.

**Cost and limit.** None in speed. `accept-loss` cannot continue such a shard from its one intact replica.
