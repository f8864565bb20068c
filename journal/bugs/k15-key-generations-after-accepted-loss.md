# K15: after an accepted loss, keyed writes were dropped, applied twice, or applied after their 412

**Found by** an independent test of combined features, by a model.

**Symptom.** An issue time of the lost period got 412, and became valid after three further keyed writes. After a slot move, 5 increments were applied twice, and 5 adds of the lost period got 201 without a record.

**Cause.** A collection's keys kept their generation, so the new history gave the lost sequences to other keys. A former owner still had the lost ones, and a move took them for a prefix of the real ones.

**Fix.** From `StateValidation`, the start of a history hashes each generation with the shard and the history. Earlier issue times get 412, the keys themselves stay, and no two shards match any more.
A transfer names its source's history. One that was installed before the loss gets new generations when it is activated, and loses its change feeds, as the shard's other collections have.

**Rejected.** Removing the keys, which would apply retries twice. Removing only those of other shards' collections, because an installed copy may continue them.

**Tests.** `TestAcceptedLossInvalidatesIssueTimesAndKeepsKeys`, `TestMoveAfterAcceptedLossReplacesTheKeysOfTheLostPeriod` and `TestMoveThatSpansAcceptedLossInvalidatesIssueTimesAndCursors` failed before the fix.

**Cost.** After an accepted loss each client needs one new issue time, and each shard writes all its keys again.

**Remaining.** A shard that starts its history below `StateValidation` keeps its generations, for as long as a collection has an unexpired key. So does one after a rollback that nothing reveals.
