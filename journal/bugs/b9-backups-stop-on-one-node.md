# B9: one faulty log node stopped all backups

**Found by** independent tests of backups and of network faults.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `backup_hangs_on_one_full_disk.py` | No backup and no logged failure | The node answers pings, so its checkpoint request waited for 30 minutes | The current leader is asked first. After 15 s the next replica is asked too, and the slow one comes last for the remaining shards |
| `system_leader_without_store_publishes_no_backup.py` | No new backup was listed, while the metric advanced | Only the leader wrote and deleted manifests | It delegates that to another log node, and sets the metric after a successful sweep |

The delegation also lets the leader release the holds of expired backups.

**Tests.** `TestBackupAvoidsStalledReplica` and `TestBackupsArePublishedAndReleasedWhileAnyNodeLacksTheStore`.

**Cost.** A checkpoint that takes longer than 15 s may be uploaded by several replicas. The surplus parts stay until the backup expires.

**What failed.** With the preferred leader first and no record of slow nodes, a backup took 31 s, and the script failed in 2 of 3 runs.
No failure was logged, so probably a change of the system shard's leader canceled the slow backup.

**Rejected.** A timeout per replica would also end a large upload that makes progress.
