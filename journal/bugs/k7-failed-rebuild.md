# K7: a failed rebuild made the checkpoints of intact shards invalid

**Found by** an independent test of the replicated log, by a model.

**Symptom.** One value of collection metadata was damaged on all three nodes, so their rebuilds failed. A restarted node then discarded all state: `deduplication key=... does not continue at position=0`.

**Cause.** Writing the image made the deduplication table forget the positions of its stored chunks. The image was dropped, and the expiry of a bucket then deleted only its first chunk.

**Fix.** An image repeats the chunks at their positions, so the table is right whether the image is stored or dropped. The load skips the chunks of an expired bucket, and the next checkpoint deletes them.
That repairs the checkpoints, snapshots and backups that have such chunks. No lookup reaches an expired bucket on another replica, so it needs no cluster version.

**Tests.** `TestExpiryDeletesAllChunksWhetherAnImageIsStoredOrDropped` and `TestLeftoverChunkOfAnExpiredBucketIsDeleted` fail without the fix.

**Cost.** None.
