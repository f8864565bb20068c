# J18: a commit without operations ignored its conflicts

**Found by** an independent check of recorded requests, by a model.

**Symptom.** `"operations": []` got 200 although a record of `read_ids` was deleted after the token.

**Cause.** The gateway answered an empty batch before it looked at the token.

**Fix.** Such a commit takes a barrier, and checks the log from its token to that head. It appends nothing but its idempotency key.

**Test.** `TestCommitWithoutOperationsChecksItsReads`.

**Cost.** The reads of that check.
