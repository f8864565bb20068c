# R5: the usage for billing omitted flushed records and absent IDs

Found by independent tests of the platform and of the connectors, by models. A flushed collection of 9 MB had almost no `live_bytes` until its tenant read `indexing_status`. A patch of 100 IDs, of which one existed, counted 1 record, and an update 100.

The sample counted only indexed segments, and a small collection keeps delta segments until it is idle. The count of a patch was that of its batch, which has only the matches.

Delta segments now count with their whole size, and a patch without a filter counts its IDs. The cost: a delta that overwrites rows counts beside them until it is indexed, because the manifest cannot tell it from inserts.

Tests: `shard` `TestLiveBytesIncludeDeltaSegments` and `gateway` `TestUsageCountsEachKindOfRequest`.
