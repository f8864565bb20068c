# K20: `verify --backup` passed backups that could not be restored

**Found by** independent tests of combined features and of the operator's tools, by a model.

**Symptom.** With one damaged byte in the list of API keys, with [frozen slots](k3-backup-with-frozen-slots.md) or with [differing versions](k29-restore-lowers-shard-versions.md), `verify --backup` exited with 0 and the restore failed.

**Cause.** The verification was a second list of things to read. It made none of the restore's edits.

**Fix.** Both call `convertShards`: the key list, the flush of the tails, the return of moved slots and the adoption of blobs. The verification passes a store that discards writes.
That function also loads the keys that it has produced, so a state from which no node could start fails there, and not at the first start. Only the copy of the segments differs: the verification checks them in the source.

**Test.** `TestVerifyFailsWhereRestoreFails` has a damaged key list, and a log with a valid checksum that lacks a shard's records. The verification passed both.

**Cost.** `verify --backup` and `backup create` need room for one shard's log in `TMPDIR`, and encode the uncompacted records. A restore and a verification load each founding shard's keys a second time.

**Scheduled backups** read no segment, so one with a damaged segment was listed without any report. Their verification would take the memory of a restore on a log node. Instead, the leader now scrubs after each one:
it reads the backup's checkpoints and the segments of the current manifests, one request at a time. Damage is logged, and sets `logvec_backup_damages`, which has an alert. The backup stays listed, because its other collections are intact.
`TestScheduledBackupWithADamagedSegmentIsReported` fails without that, and the script on real processes passed 3 of 3 runs.

The scrub reads at most 16 MiB/s, so up to 56 GiB of data are read every hour, and a terabyte takes 18 hours. An election starts it again, with the shards in another order.
It does not read a segment that only earlier backups have, and it takes none of the restore's other steps.

The need for `TMPDIR` was a regression ([K34](k34-verification-needs-tmpdir.md)).
