# Q9: a collection with an expiry time could not be read while writes failed

Found by an independent test of combinations of features, by a model. Gets got 503 in two cases.

| Case | Cause | Fix |
|---|---|---|
| `--commit-record-sync` in an outage of the object store, after one record had expired | A read waits for the expiry's result, which waited for its commit record | The results of expiries and clock updates wait for none. A shard repeats both if a rollback loses them |
| An election while a majority's disks are full, although the only expiry time was a year away | Every expiry counted as due until the new leader had committed its clock | The leader keeps the measured clock in memory first, and reads use that |

A read still needs a commit once an expiry is due. Answering without one would let the record return.

Tests: `lognode` `TestRepeatableCommandNeedsNoCommitRecord`; `shard` `TestNewLeaderThatCannotCommitAnswersReadsUntilAnExpiryIsDue`.
