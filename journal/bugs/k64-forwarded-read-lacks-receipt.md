# K64: the holder of a receipt answered reads without its write, through another query node

**Found by** an independent test of [K51](k51-receipts-void-until-first-record.md), by a model. Release `7af6b8b` has it too.

**Symptom.** With two query nodes, the store refused commit records, a client wrote through the first node, and all log disks returned to earlier copies.
That node then answered `count` with 200 and without the write: for about 2 s if the store accepted uploads again, and for the whole run of 20 s if it did not.

**Cause.** A node showed its receipt only in its own requests to a shard. A forwarded read had none, and the owner's own receipt was older than the copies.
A read that the leader had refused to the holder took the same path, as a hedge or a failover.

**Fix.** From cluster version 24, a forwarded read carries the sender's receipt for the collection's shard, in two new RPC methods. After the read, the receiver calls `logclient.Client.VerifyReceipt`:

| The receipt | Result |
|---|---|
| Has the term of the receiver's cached leader | No request. A rollback starts a new term |
| Has another term, as after an election or a restart | One route probe with the receipt. The route remembers the acceptance |
| Is refused | The log node reports it like any other. The read gets 503 at its deadline, or continues once the receipt is known to be void |
| Belongs to another shard than the receiver's slot table selects | Ignored, so that no read depends on a collection's former shard |

The check follows the barrier, because a rollback between a check and a later barrier would pass. Requests for partitions carry no receipt: their coordinator has taken the barrier and checks it. Log nodes are unchanged.

**Rejected, by reading.** Periodic probes by the holder leave the reads before the next probe, and stop none while the leader cannot upload the receipt.
A check by the holder before each answer fails reads while only the holder is cut off from the log, because a refusal looks like an election. A field in the existing methods is malformed for `7af6b8b`.

**Tests.** `TestHolderOfAReceiptForwardsNoReadWithoutItsWrite` fails without the fix. The three tests of K51 have two query nodes again, and fail without it whenever the second one answers.
`TestReceiptIsAcceptedAfterARestartWhileItsHolderCannotReachTheLog` and `TestLeaderChecksAnotherNodesReceiptOnce` bound the cost.
On real processes there was no stale answer in three runs with an accepting store, and in three with a refusing one. Beside query and log nodes of `7af6b8b`, all reads after ordinary restarts were right.

**Cost.** 28 bytes per forwarded read. After a change of the term, one round trip per shard, receiver and sender whose receipt is older, and one for each read that is concurrent with it.
While a leader refuses a receipt, each attempt also makes the receiver find that leader again.

## What remains

- Below cluster version 24 a receiver may lack the methods, so reads carry no receipt: `TestKnownIssueForwardedReadLacksTheReceiptBeforeTheFinalization`.
- A read that enters through another query node has no receipt of the write, and is answered until the leader has uploaded the holder's: `TestKnownIssueOtherQueryNodeReadsWithoutTheWriteOfARefusedReceipt`.
  A leader needs the store to tell a lost write from a void receipt, so stopping earlier would let an accepted loss stop the shard again.
- By reading: if the two nodes' slot tables select different shards for a moved collection, as until the next placement map, the receipt is not checked. That is the condition "has not used the shard since" of [A24](a24-rolled-back-majority.md).
