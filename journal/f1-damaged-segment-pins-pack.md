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
`truncated_pack_keeps_deleted_data.py` and `damaged_shared_delta_keeps_deleted_data.py` cover that. A copy within the store (`UploadPartCopy`) was not tried.
