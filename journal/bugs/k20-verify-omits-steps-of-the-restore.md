# K20: `verify --backup` passed backups that could not be restored

**Found by** independent tests of combined features and of the operator's tools, by a model.

**Symptom.** With one damaged byte in the list of API keys, with [frozen slots](k3-backup-with-frozen-slots.md) or with [differing versions](k29-restore-lowers-shard-versions.md), `verify --backup` exited with 0 and the restore failed.

**Cause.** The verification was a second list of things to read. It made none of the restore's edits.

**Fix.** Both call `convertShards`: the key list, the flush of the tails, the return of moved slots and the adoption of blobs. The verification passes a store that discards writes.
That function also loads the keys that it has produced, so a state from which no node could start fails there, and not at the first start. Only the copy of the segments differs: the verification checks them in the source.

**Test.** `TestVerifyFailsWhereRestoreFails` has a damaged key list, and a log with a valid checksum that lacks a shard's records. The verification passed both.

**Cost.** `verify --backup` and `backup create` need room for one shard's log in `TMPDIR`, and encode the uncompacted records. A restore and a verification load each founding shard's keys a second time.

**Not changed.** A scheduled backup is still not verified. That would take the memory of a restore on a log node, and read all segments every hour.

The need for `TMPDIR` was a regression ([K34](k34-verification-needs-tmpdir.md)).
