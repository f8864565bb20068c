# Blobs, the S3 client and the disk cache

## Large segments: part objects, not multipart uploads

A merge writes gigabytes in bounded memory, and one S3 request moves about 80 MiB/s. Multipart upload solves both, but
an abandoned upload is invisible to listing, so the orphan sweep would need a second protocol, and one object cannot be
striped over endpoints. A blob is instead a series of 8 MiB objects. It needs the same number of PUTs, less the two
that open and complete an upload. Deleting costs one request per part, which S3 does not charge for. Multipart was not built.

## Upload integrity

Uploads carry a signed `x-amz-checksum-crc32c` header and an unsigned payload, so the server verifies the body before
it stores it and neither side computes SHA-256. The contract tests pass against the stand-in and against SeaweedFS 4.18.
They have not been run against Amazon S3.

## Disk cache

One file per small segment would mean millions of inodes, and an open and close per read. Small ranges are appended to
a few large files instead, with a fixed-size index record each. Eviction drops the oldest file, and a range that is read
in the oldest quarter is copied forward.

Nothing is synced. Every reader verifies a checksum anyway, so a torn entry is a miss. For the same reason a mapped
segment has no bitmap on disk: after a restart, the holes of the sparse file say what is missing.

Open files are never evicted. Punching holes under a reader would turn bytes that were verified once into zeros.

A slow GET is repeated after twice the running median. With a lognormal of median 25 ms and p99 75 ms, that is 7% of
the requests by calculation.
