# `accept-loss` voided the evidence of the shards that it omitted

**Found by** an independent test of this round's fixes, by a model.

**Symptom.** In two cells, two disks returned to copies from before their own commit records, after writes that no record covered. The third node of one shard was down during
`accept-loss`, so the command omitted that shard. When the node returned, the shard served without the writes and reported nothing. A query node with their receipts did not change that, also in `7af6b8b`.

**Cause.** A history voids all records, and its object kept only one merged point of each omitted shard. `IsMajorityRolledBack` needs the `SyncedEntry` of each node.
A receipt was valid only if a record of the latest history had its `RecordID`.

**Fix.** The point of each omitted shard also has `SyncedEntries`, by node name, and `RecordIDs`. Later histories pass both on, until one accepts a loss of that shard.
The command cannot ask a waiting system shard for the cluster version. It writes the fields only if some point has a `SyncedEntry`, which needs `StateValidation`.

**Rejected.** Refusing the command while a shard waits for a node: a shard can also have all of its nodes and a loss that only a receipt shows.

**Tests.** `TestHistoriesKeepTheRolledBackMajorityOfAnOmittedGroup`, `TestHistoriesKeepTheReceiptsOfAnOmittedShard`, `TestVoidReceiptLeavesItsRecordIDValidForAnOmittedShard`
and `TestHistoryKeepsEvidenceByNodeOnlyFromStateValidation` fail without the fields.

**Cost.** A receipt can stop an omitted shard right after the command. Its nodes exit, and after their start the operator must repeat the command.
A history object grows by 9 bytes per omitted shard, log node and history.

**K38.** Below `StateValidation` the receipts stayed void, until [no shard served below version 24](../decisions/version-floor.md).

## Shards without a readable record

**Found by** reading, and confirmed by the tests below.

**Cause.** Only a shard with a point got `RecordIDs`, so the receipts of a shard that was created during an outage of the store became void. So did all receipts with the ID of a record that the command could not read.

**Fix.** The history object has one more point, with the `RecordIDs` of all shards without their own. The ID 0 stood for an unreadable record, until [K45](k45-unreadable-record-voids-omitted-shard.md) made that an error.
[K48](k48-receipt-of-lost-shard-stops-successor.md) replaced that point with one for each shard that may have had a slot. `--offline` still voids all receipts.

**Tests.** `TestHistoriesKeepTheReceiptsOfAShardWithoutARecord` fails without the fix. It did not run on real processes.

If no record has a `SyncedEntry`, the command cannot tell the cluster version, and acts as in K38.
