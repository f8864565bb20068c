# R8: requests to a collection with an expiry time waited for a timer

Found by independent tests of slot moves and of combinations of features, by a model.

| Wait | Cause | Fix |
|---|---|---|
| Up to 0.5 s after a move to a shard without a clock | The leader started its clock at the next maintenance poll | A command that waits for the clock starts it |
| 150 ms per expiry during and after a bulk load | A partition waited for a gateway to push the batch, and none pushes an expiry | A gap of up to 16 offsets, before the head or before a pushed batch, is read from the log at once |

Pushing the expiry was rejected, because the leader logs some by itself. The rule also covers deletes by filter. During a bulk load, some small writes are now read from the log although their push would have arrived.

Tests: `shard` `TestFirstExpiringWriteOfAShardWaitsForNoMaintenancePoll`; `query` `TestReadDoesNotWaitForTheOneOffsetOfAnUnpushedBatch`.
