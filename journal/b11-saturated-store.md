# B11: a saturated link to the object store stopped all flushes

**Found by** an independent stress test, `saturated_store_stops_all_flushes.py`. Over 12.5 MB/s, 1,876 MB were uploaded for 737 MB
of records, 121 jobs failed, and nothing was flushed.

**Cause.** Up to 160 parts per compactor shared the link. Each exceeded its timeout while its bytes were in socket buffers, and
the job started again at the same concurrency.

**Fix.** The S3 client limits the concurrent uploads of 256 KiB or more, per endpoint. The limit grows while uploads take under a
third of their timeout, and shrinks when they take over half. Waiting does not count against the timeout. The script then uploaded
752 MB until half had left the log, and no job failed.

**Tests.** `TestUploadsUseTheLinkWithoutTimeouts`.

**Cost and limits.** A new process starts with 4 uploads, and doubles that with each round. The limit is at least 2, so a link far
below 1 MB/s per process can still time out. Reading the socket's acknowledged bytes was rejected, because a proxy's buffers hide
the progress too.
