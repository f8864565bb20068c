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
