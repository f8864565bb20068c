# K50: the marker keeps the receipts of a shard that never had a slot

**Found by** an independent test of [K48](k48-receipt-of-lost-shard-stops-successor.md), by a model. It is the case that the cost of that fix names, and is in no release. It is open.

**Symptom.** As in [K49](k49-unrecorded-shard-blocks-recovery.md), but the outage lasted 8 s. The founders created the shard again, and `accept-loss` exited with 0.
All log nodes of the second cell then exited with a loss in that shard, which never had a slot. After their restart and a second call, all records were intact.

**Cause.** The controller writes the marker as soon as the store returns, before any move. `listUsedShards` then includes the shard, so the history keeps its receipts valid.

**Test.** `TestKnownIssueReceiptOfAMarkedShardWithoutSlotsStopsItsCell` shows it.
