# K48: the receipt of a shard whose creation was lost stopped its successor

**Found by** an independent test of this round's fixes, by a model. It was a regression of [the fix for shards without a record](accept-loss-voids-other-shards.md#shards-without-a-readable-record), and is in no release.

**Symptom.** `cluster reshard` created a shard during an outage of the store, and a log node restarted. All disks returned to copies from before that creation, and the operator accepted the loss.
When a later resharding created a shard with that ID, all log nodes exited with the report of a loss that had not occurred.

**Cause.** A history kept the receipts of every shard without a record valid, and `accept-loss` could not select such a shard.

**Fix.** A shard gets a slot only at the founding, or after the store has a marker below `resharded/` that covers it. Any other shard has no client's writes, so its receipts protect nothing.
`accept-loss` now reads that marker, and the history has a point for each shard up to it or to the founding count. The shared point of all other shards is removed.

**Rejected.** Voiding the receipts of each unrecorded shard that no disk has. If only the commit records were refused, such a shard can have had slots and writes, and its receipt is their only evidence.

**Tests.** `TestReceiptOfALostShardWithoutSlotsIsVoid` fails without the fix. `TestReceiptOfALostShardWithSlotsReportsItsLoss` fails if the command ignores the marker.

**Cost.** `accept-loss` lists one more prefix, and fails if it cannot. A lost shard that the marker covers but no record has needs a second `accept-loss`, after its receipt has stopped the nodes.
