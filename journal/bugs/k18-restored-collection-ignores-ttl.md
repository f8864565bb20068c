# K18: a restored collection listed its TTL and ignored it

Found by an independent test of the operator's tools, by a model. A collection got its TTL while a backup ran. After a restore, its new records had no expiry time (38 to 55 of about 200 collections).

A TTL is in the catalog's metadata, and the data shard has a flag that makes writes look it up. The restore combined a later catalog with an earlier data shard, and did not set the flag. An accepted loss can do the same.

- The restore sets the flag from the catalog, also in the recycle bin.
- A catalog's leader compares its collections that have a TTL with their data shards, once per leadership and per accepted loss. That repairs clusters that were restored earlier, and needs no cluster version.
  It costs one scan of the catalog and one small read per such collection, one at a time, and a poll of the local replica every 5 s.

Records that were written before the repair keep no expiry time.

The leader cannot repair a collection in the recycle bin, so after an accepted loss an undeleted one inherited the missing flag. From `StateValidation`, each fork and undelete takes the flag from its catalog entry, and so does
an undelete that the reconciliation repeats. That needs no further request. For such a repetition, metadata that is only on the disk counts as a TTL, which costs its writes a lookup.

Tests: `backup` `TestRestoreKeepsATTLThatAnEarlierCheckpointLacks`; `catalog` `TestNewLeaderRepairsTheLostFlagOfATTL` and `TestUndeleteSetsTheLostFlagOfATTL`, which fails without the fix for a collection, a database and a tenant. `TestRepeatedUndeleteSetsTheLostFlagOfATTL` fails without it for the repeated undelete.
