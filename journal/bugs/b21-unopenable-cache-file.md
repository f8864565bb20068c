# B21: a cache file that could not be opened was never fetched again

**Found by** independent tests of the read path and of compaction (`unopenable_cache_file_is_never_fetched_again.py`, `cache_file_open_error_fails_reads.py`).

**Symptom.** With one cached segment of mode 0, or without the cache's directory, every query of the collection got 503.

**Cause.** The error of `open` went to the client, and nothing changed the file.

**Fix.** The cache removes the file, creates its directory and tries again. If that fails too, as on a read-only file system, the blocks go to the bounded overflow memory, as on a full disk.
A `[` in the directory's name, which was part of a glob pattern, no longer stops the node.

**Test.** `TestFileThatCannotBeOpenedIsFetchedAgain`.

**Cost.** None.
