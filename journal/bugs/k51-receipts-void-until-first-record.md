# K51: receipts are void until a history has a commit record

**Found by** an independent test of [K48](k48-receipt-of-lost-shard-stops-successor.md), by a model. Release `7af6b8b` has it too.
For a shard that is added after the accepted loss, the build before the fix of K48 reported the rollback.

**Symptom.** From `accept-loss` on, the store refused the uploads of commit records, and accepted all others. A client wrote, and all log disks returned to copies from before that write.
The shard then served without the acknowledged write and reported nothing, although its query node ran throughout.

**Cause.** A log node has the `RecordID` 0 until its first upload in a history. `updateReceipt` replaces 0 with the client's last ID, which belongs to the previous history.
That ID is valid only for the omitted shards that have a point in the history object. Before the fix of K48, a shared point kept it valid for every later shard.

A new cluster had the same gap: if the store refused its commit records from the first start, every receipt had the ID 0.

**Fix.** A log node always has an ID that is valid in its history. It takes the first of these:

| ID | Needed for |
|---|---|
| That of its own record | As before |
| That of the history object, which `StartHistory` now sets, or else of another node's record | Log nodes of `7af6b8b` accept both, because they compare a receipt with every listed object |
| A function of the history's number | A history without such an object, and a node that cannot read the store |

`Listing.listRecordIDs` is the one list of a history's IDs, for issuing, for verifying, and for the shards that the next history omits. No message or object has a new field, and query nodes are unchanged.
They cannot bring the third kind to another cluster, because their connections and cache directories are bound to the cluster ID.

**Rejected.** Only the number: a bucket that returns to a copy repeats it, and ordinary receipts from just after `accept-loss` would stop the cluster again.
Only the history object: a running node learns the number from an announcement, and may not reach the store afterwards. Refusing writes until the first upload would end the writes in an outage of the store.

**Tests.** `TestReceiptIsValidBeforeTheFirstCommitRecordOfAHistory`, `TestReceiptOfAnAddedShardIsValidBeforeTheFirstCommitRecordOfAHistory` and `TestReceiptIsValidBeforeTheFirstCommitRecordOfACluster` fail without the fix.
`internal/log/rollback/receipt_test.go` has each kind of ID. On real processes, both triggers lost the write silently before the fix, and were reported in three of three runs with it.
So was the first with a query node of `7af6b8b`, and with log nodes of that release as the receivers of the receipt.
In ten further runs of mixed clusters, all four with an upgraded leader reported the loss. Four of the six whose leader ran `7af6b8b` did not, so a shard has the fix once its log nodes are upgraded.

**A wrong guess.** The tests first had two query nodes, and failed in some runs. The read was forwarded to the node without the receipt, and the holder used the shard only later.
That was taken for the [known limit of receipts](a24-rolled-back-majority.md), and the tests got one query node. It was the bug [K64](k64-forwarded-read-lacks-receipt.md), and they have two again.

**Cost.** A history object keeps two more IDs per omitted shard and history. A log node of `7af6b8b` still issues the ID 0, and takes the third kind for void.
If the bucket returns to a copy and repeats a history's number, a remaining receipt of the third kind reports its accepted loss again, which needs another `accept-loss`.
