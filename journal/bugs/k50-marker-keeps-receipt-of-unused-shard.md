# K50: the marker keeps the receipts of a shard that never had a slot

**Found by** an independent test of [K48](k48-receipt-of-lost-shard-stops-successor.md), by a model. It is the case that the cost of that fix names, and is in no release.

**Symptom.** As in [K49](k49-unrecorded-shard-blocks-recovery.md), but the outage lasted 8 s. The founders created the shard again, and `accept-loss` exited with 0.
All log nodes of the second cell then exited with a loss in that shard, which never had a slot. After their restart and a second call, all records were intact.

**Cause.** The controller writes the marker as soon as the store returns, before any move. `listUsedShards` then includes the shard, so the history keeps its receipts valid.

**Fix.** A replica that waits with the reason `rollback` reports a loss if the logs of all members are empty. Such a shard has lost whatever it had, so that needs no record.
`accept-loss` then names it and voids its receipts, as for any reported loss. No message has a new field, and one upgraded member is enough.

**Rejected.** A marker that is written only for a ready target. It names the last shard, so the move to a higher shard in another cell would still cover this one.
The map's slot table proves nothing either, because it follows the moves.

**Tests.** `TestAcceptLossIncludesAShardThatItsFoundersHaveCreatedAgain` fails without the fix. On real processes, three nodes exited before the fix, and none in three runs with it.

**Cost and limit.** A shard that had not elected its first leader before another one's rollback is named too, although it has lost nothing.
A shard that the command does not name keeps its receipts, as [K48](k48-receipt-of-lost-shard-stops-successor.md) requires, and needs a second call if one of them shows a loss.
That includes an unrecorded shard whose disks have some of its entries, or whose founders get the map only after the command.
