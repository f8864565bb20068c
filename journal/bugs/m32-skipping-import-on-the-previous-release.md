# M32: `import --skip-existing` got 400 from nodes of `7af6b8b`

**Found by** an independent test of the import, by a model. The fix of [M31](m30-import-repeats-forgotten-write.md) had caused it.

**Symptom.** Without `--merge`, the import of an export with a TTL failed at the first record without an expiry time.

**Cause.** Its adds had become transactions, and that release has [R6](r6-transaction-add-without-ttl.md).

**Fix.** After a 400, a batch of IDs that the import has not sent before is a plain `add`, as it is after a conflict. An invalid batch gets its 400 from that route too.

**Test.** `TestSkippingImportAddsNewIDsThatACommitOfThePreviousReleaseRejects` fails without the fix. The finder's script passed 3 of 3 runs against the released binary.

**Cost.** A rejected batch is sent twice.

## What remains

Such a batch still gets 400 if it repeats an ID of an earlier one, because a plain `add` would bring M31 back. `TestKnownIssueSkippingImportStopsAtARepeatedIDOnThePreviousRelease` shows it.
