# Q1: one expired record could stop all reads of a large collection

Found by an independent test of the life cycle of records, by a model. With 500,000 records that used 300 metadata keys, gets of one ID took 1 to 6 s after one record had expired, and then got 503.

An expiry is a range filter on a hidden key. A segment has range postings only for its 256 most frequent fields, so the fold scanned the metadata of every segment. The shard logged another expiry each second, and the view fell behind without bound.

| Segment | Now |
|---|---|
| Its first expiry is absent or later | It is skipped |
| Written from now on | The hidden key always has postings. That changes no format |
| Written by `7af6b8b` without them | One scan lists its expiring rows, in 8 bytes each, for as long as it is open |

Rows in memory are still scanned if they have over 24 keys. The backlog limit bounds them.

Tests: `table` `TestExpiryReadsNoMetadataBesideManyFrequentKeys`, and `TestExpiriesScanASegmentWithoutTheirPostingsOnce` on a segment of that release. The script's gets took 4 ms in the median.
