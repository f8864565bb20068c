# Three fields were gated only where they are produced

**Found by** an independent review, by a model. It read every change since `7af6b8b` to `Apply`, commands, stored fields, RPC messages and objects.

**Bug.** `DeadRowTime`, `PackedManifests` and `NeedsCaseFoldedText`, with a segment's `IsTextCaseFolded`, were sent only at `StateValidation`, but `Apply` took them at any version.
That is safe while versions only rise. After a rollback to before the finalization, a command that was produced earlier can reach a shard that has a replica of `7af6b8b` again. That replica ignores the fields, so the states diverge.

**Fix.** Below `StateValidation`, `Apply` drops the fields of a plan and of a copy, and refuses a case-folded output.
A copy's `IncarnationCounts` was gated only at its import, although the target stores the copy before that. It is dropped too.
The five tests of `internal/state/shard/newerfields_test.go` fail without that.

**Harmless.** The other changes are gated, or earlier binaries ignore them:

- `api-keys/revoked` and a history's salt are written before the finalization. `7af6b8b` reads neither.
- Its nodes omit `IsDiscarding`, and its query nodes accept a query of another dimension on a collection whose only write had wholly expired.

The four upgrade tests from `7af6b8b` passed twice with the fix of the three fields. None combines a rollback with that release's replicas.
