# F41: an export failed if its backlog took over 30 s to download

**Found by** an independent test of operator tools (`export_with_backlog_fails_on_slow_link.py`).

**Symptom.** With 154 MB of delta segments at 4 MB/s, the export ended with `context deadline exceeded`.

**Cause.** The blob cache gave every shared fetch 30 s, whatever the caller's deadline, and all deltas are fetched concurrently.

**Fix.** A fetch lasts until the caller's deadline if that is later. Its result is then not cached, because the cache remembers deleted blobs only for 60 s.

**Test.** `TestFetchLastsUntilALaterDeadlineAndCachesNoDeletedBlob`.

**Cost.** Such a fetch continues after its caller is canceled, while the store makes progress.
