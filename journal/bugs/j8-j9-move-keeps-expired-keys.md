# J8, J9: a slot move dropped idempotency keys, and revived expired issue times

**Found by** an independent test of slot moves, by a model.

**Symptom.** After a slot had returned to a shard, or after an aborted move, 7 to 14 of 20 repeated increments were applied twice (J8), and a write that had got 412 was applied, so a deleted record returned (J9).

**Cause.** A former owner, or the target of an aborted move, keeps a collection's keys for up to twice their age. A later move continued those keys although the source had already removed the oldest.
Their issue times became valid again. If a client had reused one, the import met a duplicate, and silently dropped all remaining keys of all collections. It ran after the commit point, where it cannot fail.

**Fix.** The source names its oldest key, and the target removes the earlier ones first. `CommandInstallSlots` and `CommandMergeKeys` check that every key can be imported, so a failure aborts the move.
Both change `Apply`, so no move starts below `StateValidation`: the controller orders none, a source plans none, and a target accepts none, because any two of them may still run `7af6b8b`.
A source also refuses to copy to a target below its own version, which would drop the newer fields.

**Rejected.** Continuing only if both sides have the same oldest key. It needs no version, but keys expire constantly under load, so a large copy would restart forever.

**Tests.** `TestMoveKeepsKeysThatFollowARepeatedKey`, `TestMoveRevivesNoExpiredIssueTime`, `TestMoveTargetRefusesKeysThatItCannotImport`, `TestMoveStartsOnlyAfterBothShardsReachStateValidation`,
`TestControllerOrdersNoMoveBelowStateValidation` and `TestSourceRefusesCopyForTargetBelowItsVersion` failed before the fix. The first two at first slept for the default age, although the fixture's purge age shortens it, and so showed nothing.
`rulesByKeyType` now lists what a move, a fork, a restore and a new history do to each key type, and its tests fail for a type without an entry.

**Cost.** An upgraded or restored cluster moves no slot until it is finalized. A target decodes the keys of a copy twice: at most 4,096, and those written since. A transfer has a new field.
