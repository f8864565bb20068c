# K51: receipts are void until a history has a commit record

**Found by** an independent test of [K48](k48-receipt-of-lost-shard-stops-successor.md), by a model. It is open. Release `7af6b8b` has it too.
For a shard that is added after the accepted loss, the build before the fix of K48 reported the rollback.

**Symptom.** From `accept-loss` on, the store refused the uploads of commit records, and accepted all others. A client wrote, and all log disks returned to copies from before that write.
The shard then served without the acknowledged write and reported nothing, although its query node ran throughout.

**Cause.** A log node has the `RecordID` 0 until its first upload in a history. `updateReceipt` replaces 0 with the client's last ID, which belongs to the previous history.
That ID is valid only for the omitted shards that have a point in the history object. Before the fix of K48, a shared point kept it valid for every later shard.

**Tests.** `TestKnownIssueReceiptsAreVoidUntilAHistoryHasACommitRecord` and `TestKnownIssueReceiptsOfAnAddedShardAreVoidUntilAHistoryHasACommitRecord` show it.
If the refusal begins after the first upload, the nodes report the rollback. If the store refused every upload, the shard did not serve, and acknowledged no write.

**The fix of K48 stays.** Undoing it would bring back a stop of all log nodes, and the same trigger would still lose the writes of the accepted shard. No fix has been tried.
