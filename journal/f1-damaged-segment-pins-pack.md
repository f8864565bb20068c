# F1: a damaged segment kept its pack's deleted data

**Found by** independent tests of compaction and of backups, `damaged_segment_blocks_purge_of_other_collections.py` and
`damaged_segment_blocks_purge_of_neighbors.py`. A deleted collection stayed in the store at four times `--purge-age`.

**Cause.** The copy out of the pack verified its input, so it always failed, and the pack stayed referenced.

**Fix.** Once the pack's purge is due, the compactor moves the damaged bytes with their original checksum, if two reads agree, and
logs both locations. Reads keep failing. The leader reports the due purge in the reply of a read, so no command changes.

**Tests.** `TestDamagedSegmentMovesOnlyForThePurgeOfItsPack`.

**Cost and limits.** After the move, a repair from a replica copies a byte range instead of an object. That is why a rewrite that
only saves space never moves damage. A segment in a missing or truncated object still keeps the rest of its pack: there are no
bytes to move. Overwriting the pack's dead bytes in place was rejected, because backups refer to them.

## Reverted: the fix lost data

An independent test of this fix corrupted the store's responses for 3 s (`corrupt_responses_become_permanent_damage.py`). Both reads agreed, so the
compactor stored the corrupt bytes and deleted the intact pack.

**Tried.** One compactor had to read the same bytes for a tenth of the purge age, and the bytes that a read and a listing both lacked moved as zeros.
That passed this script and `truncated_pack_keeps_deleted_data.py`, but a longer fault would still lose data. No reader can show that a response equals the
stored bytes: the segment's checksum fails either way, and an ETag need not be a digest. A late purge is better than a loss, so a damaged segment is never moved.

**Test.** `TestPurgeWaitsUntilItsPackIsReadIntact` replaces the test above, and fails with the move.

## The argument that no move is safe

The last section corrects it.

An object can only be replaced or deleted whole. Removing its dead bytes therefore destroys the only stored copy of the segment, and keeps what some
read returned. That read failed the segment's checksum. Until a fault ends, a defect in the store's own read path and damaged stored bytes give the
same responses, so any rule that purges in the second case loses data in the first. That also excludes `UploadPartCopy`, which uses the same read path, and
a comparison with an ETag: a digest from the upload differs in both cases, and a recomputed one agrees in both. Neither was implemented. A fix needs
another format, such as one encryption key per segment, or one object per collection.

## Fixed: the damage also kept intact packs

**Found by** reading the scheduler, and shown on real processes by `damaged_collection_keeps_intact_pack.py`.

**Cause.** A partitioned collection's deltas left a pack only through merges, which fail while an older segment is damaged. Each later flush of that
collection therefore kept one more pack, with its neighbors' deleted data.

**Fix.** When the pack's purge is due, the leader plans a concatenation of that one delta for each partition. The task verifies its input, and no command changes.
On real processes the failing merge often claimed the delta first, so every second attempt at that merge now waits for 2 s.

**Test.** `TestDamagedCollectionDoesNotKeepIntactPacks`.

**Limits.** The move waits for up to two backoffs, about 50 s. An indexed segment that partitions share is still moved only by merges.

## Fixed: a failing copy starved the later packs

**Found by** an independent test of that fix, `damaged_pack_starves_intact_packs.py`. An unpartitioned, damaged collection still kept every later pack.

**Cause.** Rewrites start at the oldest pack, and failures shrink a job to one task. The copy of the damaged segment took every attempt of its collection.

**Fix.** A job that ends with a failing collection also moves that collection's segments out of its other due packs. Tasks fail separately. The timeout
of 5 s applies to a copy or concatenation only beside another collection, so that a slow copy still completes in such a job.

**Test.** `TestFailingCopyDoesNotStarveLaterPacks`.

**Limit.** The move waits for one backoff and a handover, up to 28 s.

## Fixed: a move that the store's checksum confirms

The argument above assumes that a digest from the upload differs whenever the segment is damaged. That is false if the object was overwritten, such as by a
faulty migration: S3 then reports the checksum of the damaged upload. A response that matches it has the stored bytes, whatever the read path does.

**Fix.** When a move out of a pack fails with corruption and the purge is due, the compactor reads the segment's objects whole, and the SDK validates the store's
checksum. Only then does it copy the bytes, with the original segment checksum, into a blob of their own. Bytes that a truncated object lacks become zeros.
`KEY.source` records the former location, so that a repair does not depend on logs. A key with several versions is refused, because its deletion would remove the
intact one. The leader reports the due purge in an optional field of a read, so `Apply` is unchanged, and nothing moves with an earlier leader, compactor or stand-in.

The stand-in stores no checksum, and now computes one from its file, which is its only copy. The scripts edit that file, so they depend on this change.
A fault between the stand-in's disk and its process, such as in the page cache, counts as stored damage.

**Tests.** `TestDamagedSegmentMovesForAPurgeAndStaysRepairable` fails without the move. `TestVerifiedReadRequiresAMatchingChecksumAndOneVersion` covers the refusals.
`TestPurgeWaitsUntilItsPackIsReadIntact` and `TestFailingCopyDoesNotStarveLaterPacks` now use a store without checksums, on which the copy still fails.
`corrupt_responses_become_permanent_damage.py` loses nothing, also with a fault of three purge ages.

**Cost.** A repair after the move copies a byte range. A cache's intact copy of the pack no longer serves reads. A damaged delta is stored once per
partition, and counts that often toward the backlog and the tenant's stored bytes. Each failed move reads whole objects of up to 8 MiB.

**Open.** These cases still keep the pack:

- A store that reports no checksum, like SeaweedFS 4.18, or that serves damaged bytes with the checksum of the intact upload. There the argument above holds.
- A missing object of a pack above 8 MiB (`truncated_pack_keeps_deleted_data.py --fault missing`). Nothing confirms that an absence is permanent, and the
  sweep would delete an object that returned after the move.
- An indexed segment that partitions share. A committed copy per partition counts all its rows in each, which would cause irreversible splits.
