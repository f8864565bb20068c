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

**Open.** A damaged, truncated or missing segment keeps its pack's deleted data until its collection is repaired or deleted. The two original scripts,
`truncated_pack_keeps_deleted_data.py` and `damaged_shared_delta_keeps_deleted_data.py` cover that.

## Why no move is safe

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

## Reverted: a move that the store's checksum confirms

**Tried** in `c68ed2e`. When the purge was due, the compactor read the damaged segment's objects whole. If they matched the store's checksum and had no other version,
it copied the segment's byte range to a new blob, and the pack was deleted.

**Why it was reverted.** An independent test of that fix (`purge_destroys_reversibly_overwritten_pack.py`) stored a pack gzip-compressed, like a faulty migration.
Decompressing the object repairs it. But the move kept only a byte range of the compressed object, so the loss became permanent. That is worse than a delayed purge.

- A matching checksum shows that the response equals the object. It does not show that the segment's data is within the segment's byte range.
- A real store reports the checksum of the last upload, so an overwrite is the only damage that it confirms. Excluding overwrites would leave no case to fix.
- The scripts of this bug passed only because that commit made the stand-in compute the checksum from the damaged file.

The revert includes the stand-in's checksum, the `KEY.source` objects and the field in the leader's reply. No release had them.

**Open.** A damaged, truncated or missing segment keeps its pack until its collection is repaired or deleted.

## Further designs, rejected without an implementation

- **Zero only the dead segments whose own checksums match, and keep the key and all other bytes.** A compressed pack would stay unchanged, and copying an intact object back
  would still repair it. But the upload also replaces the damaged segment with what a read returned. A response that is corrupt only in that segment would become permanent, as in the first attempt.
- **Also require the store's checksum of the object.** That excludes both losses. It leaves only an upload that changed bytes within one live segment and no others, and neither script is such a case.
- **Delete the pack's objects that hold no live segment.** That is safe, but a pack of up to 8 MiB is one object, and a larger one keeps the object with the damage.
- **Correct one byte from the segment's CRC-32C.** That covers only damage of one byte. In a segment of 1 MB, about 6% of all larger damage has the checksum of
  such an error, so a failed read could become a wrong answer.
- **Parity in each pack.** A reconstruction that matches the segment's checksum is safe to move. It costs space in every pack, and does not cover a truncated pack or a large damaged range.

## The remaining design: keys beside the pack

Each segment of a pack is encrypted with its own key, and one small, checksummed object beside the pack holds those keys. A purge that cannot move a damaged segment writes a copy of that object without the dead segments' keys,
deletes the old one, and leaves the pack untouched. No unverified byte is ever rewritten, so every repair of the pack remains possible.
Unlike [keys in the manifest](../decisions/segment-format-2.md#one-encryption-key-per-segment-no), the bucket stays readable by itself, and no key enters the log.

It is not built. It needs a new pack format, one more PUT per pack and one more parallel GET per cold pack, and backups that refer to the key objects. Existing packs would keep F1 until they are rewritten.
