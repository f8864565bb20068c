# J7: a version or a read token had two meanings

**Found by** independent tests of a collection's lifecycle and of restores, and a review of their finds, by models.

**Symptom.** After a swap, a restore or an accepted loss, a stale `if_versions` or `read_token` got 200 and overwrote another client's write. Every version above the record's passed too.

**Cause.** Both were bare offsets, which another collection, a restored cluster and a new history use again. The comparison accepted higher versions, because views disagreed on old rows ([J15](j15-write-offsets-differ-between-views.md)).

**Fix.** A shard reports a history key: a hash of the cluster ID, which a restore replaces, and the history's number. `mutation.Codec` derives from it and the collection's ID a base of 51 bits, which it adds to each version,
a MAC for each token ([J10](j10-guessed-read-token.md)), and a scope for the digest of an ordered `get`'s cursor. Versions must be equal. Nothing is stored, and all shards have the same key, so a slot move changes nothing.
A read gets the key before its rows, and a condition gets it after them, so a history that starts during a request only causes a refusal.

| Rejected | Why |
|---|---|
| Equality alone | The next write often gets the offset of the stale version |
| Raising the offsets | Manifests have no gaps, and the backlog is a difference of offsets |
| A tag in the upper bits | Offsets need 40 of the 53 bits, so one pair of histories in 8,192 would share a tag. A random base collides at 2^-51 |
| Keeping the versions of existing collections | Two of those could still be swapped |
| The query node's own cluster ID | It is empty on a node that started before the log nodes were upgraded from `52382ff` |

**What remains.** Below version 23 values stay bare, because a node of `7af6b8b` would accept every encoded version. Only the equality applies there. A cursor from that time stays valid, also after a restore.
A rollback that nobody accepts starts no history.

**Tests.** `TestVersionAndTokenOfAnotherCollectionAreRefused`, `TestVersionTokenAndCursorOfAnEarlierHistoryAreRefused`, `TestRestoredClusterRefusesTheVersionsAndTokensOfItsSource`,
`TestHistoryKeyDependsOnTheClusterAndNotOnTheShard`, `TestEveryRouteReportsTheSameVersion`, `TestVersionsAcrossTheFinalization`.

**Cost.** One more quorum read for a request with versions, a token or an ordered cursor, and for each further round of a conditional write. A version has 16 digits.
With three servers on three shared cores and one client, the medians rose by 0.13 to 0.22 ms in two of three alternating runs, and by 0.8 to 1.0 ms in the third. With `7af6b8b` they were 0.7 to 2.2 ms.
Every version changes once at the finalization, so the conditional writes and transactions that span it are refused and must be repeated.

**A regression.** An independent test of the fix, by a model, found that a cursor over `#id` got 400 after a restore too. Only an order that depends on offsets is now bound to its history (`TestOnlyACursorOverOffsetsIsBoundToItsHistory`).

## Two histories with one number

A bucket that returned to one copy twice gave both histories the same number, and so the same key. A history's object now has a random value. Each shard stores that salt at the start of the history, and that is part of the key.
It costs one GET per shard, at a step that already needed the store. A salt per shard would have changed all versions at each slot move, and random numbers for histories would have put backup IDs beyond 2^53.
`TestHistoriesWithOneNumberRefuseEachOthersVersions` fails without the fix, and the script on real processes passed 3 of 3 runs.

**A regression.** An independent test of this fix, by a model, accepted a loss before the finalization and then added a shard. Only that shard had a salt, so each slot move to it changed versions, and voided cursors and read tokens.
A leader now adds the salt when its shard has version 23 and a history without one. The object of a release has no salt, so its key stays. Salting only in finalized clusters was rejected, because an accepted loss can also undo the finalization in some shards.
`TestSlotMoveKeepsVersionsAfterALossBeforeTheFinalization` fails without the fix, and the script on real processes passed 3 of 3 runs.
If this release accepted the loss before the finalization, versions change a second time, within 0.5 s of the first or when the store answers. A history of an earlier release costs one GET and one entry per election.

## An append in flight across an accepted loss

Its condition was only an offset, which the new history issues again. For 30 s from its first conditional write in a history, a leader now admits only senders that have prepared with it. The others get a conflict, prepare and read again, as after any conflict.
That changes no command. In a cluster that has ever accepted a loss, conditional writes take that further round for 30 s after each election.
`TestConditionalAppendDoesNotCrossAnAcceptedLoss` fails without the fix. This case was found by reading, and was not shown on real processes.

**Patches and deletes by filter.** An independent test of that fix, by a model, saw a delete remove a record that had matched only in the lost history. After a conflict, both kept their matches and applied only the log since their offset.
They now read the history key before their first offset and after each preparation, and scan again if it differs. Deletes share a group or a change feed only if their keys are equal.
A request keeps its first key, because the history can also start between a preparation and the read of the key. Scanning again after every conflict was rejected, because reservations would then cover whole scans.
`TestWriteByFilterReadsAgainAfterAnAcceptedLoss` fails without the fix, and the script on real processes passed 3 of 3 runs of each kind.
It costs one quorum read per request, which replaces a read without a quorum in a patch, and one per further round. Below version 23 there is no key, and the bug remains.
