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

## The limit collapsed on slow connections

**Found by** an independent test of the fix, `upload_limit_collapses_on_slow_connections.py`. With 1.3 MB/s per connection and no
total limit, two uploads ran at a time, and flushes fell behind 7 MB/s of writes.

**Cause.** Every slow upload counted as saturation, also if a lower concurrency did not shorten it.

**Fix.** The limiter records the time per byte at the limit of 2, and grows by half per round while uploads stay within 1.25 times
that. Uploads between a third and half of their timeout now lower the limit too, so that this baseline gets measured.

**Test.** `TestUploadLimitGrowsOnSlowConnections`.

**Cost and limits.** Slow connections first take a few rounds at a low limit. On a link that barely completes two uploads, trying a
third can time out. For 5 minutes after a timeout, only uploads within two thirds of their timeout therefore raise the limit.

That backoff caused [B40](b40-upload-limit-after-outage.md).
