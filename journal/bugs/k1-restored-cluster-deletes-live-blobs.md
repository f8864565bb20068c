# K1: a restored cluster that shrank deleted live segments

**Found by** an independent test of slot moves, by a model.

**Symptom.** A cluster was restored from a backup with added shards, returned to that count, got writes, and shrank in two steps within `--deletion-delay` of its start.
Two delays later, 4 to 9 of 24 new collections lacked their segments. It needed no fault.

**Cause.** The restore gave each borrowed blob a key of its founding shard, and left the former ID in that shard's table, with its lender. An added shard starts at epoch 1, so it issued that ID again.
When the new blob arrived by way of another shard, the import kept the stale lender. The real lender's grant ended, and the owner deleted the blob.

**Fix.** The restore removes every borrowed blob, also the queued and the held ones. Their queue entries stay, because the queue's numbers must be consecutive, and have no effect.
From `StateValidation`, a target also refuses a copy while it has an unused blob of that ID with another size, or one of its own that awaits deletion. Below that version no move starts.

**Rejected.**

- A first epoch for added shards. Founders with different binaries would diverge if it were in the initial keys. As a command it can be lost in a rollback: the new history's hold then
  ends below the epochs of the lost period, and no longer protects their blobs. So an added shard can still issue a key that its source had, in another bucket prefix. No state of the restored cluster has that key.
- Refusing every blob whose size differs. A cluster that an earlier release has restored can have a live blob with the stale size, and its slot could never return to the blob's owner.

**Tests.** `TestRestoredClusterKeepsBlobsWhoseIDsItsSourceHadBorrowed` lost 10 to 12 segments in each of three runs before the fix. Its first version shrank to 4, 2 and 1 shards, and passed without the fix.
`TestMoveTargetRefusesBlobThatDiffersFromItsUnusedOne` has the refusal of a borrowed blob.

**Cost.** None. Segments that were deleted need a backup.
