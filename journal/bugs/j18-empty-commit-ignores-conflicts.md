# J18: a commit without operations ignored its conflicts

**Found by** an independent check of recorded requests, by a model.

**Symptom.** `"operations": []` got 200 although a record of `read_ids` was deleted after the token.

**Cause.** The gateway answered an empty batch before it looked at the token.

**Fix.** Such a commit takes a barrier, and checks the log from its token to that head. It appends nothing but its idempotency key.

**Test.** `TestCommitWithoutOperationsChecksItsReads`.

**Cost.** The reads of that check.

**A remainder,** found by an independent check of the fix, by a model. After an expiry or a logged filter, the check reads the present records. An expired ID that another client added again meanwhile passed, in 17 to 28 of 600 commits.
The commit now takes another barrier after that read, and checks the log up to it (`TestCommitWithoutOperationsConflictsWithAnExpiredRecordThatIsAddedAgain`). Reading at the first barrier's offset would load an earlier table.
