# J28: an interrupted fork could copy a paced write

**Found by** a review of forks, by a model, and then shown by a test on virtual time.

**Symptom.** A write is paced, for up to 3 s. A fork locks its source meanwhile, and its request ends without an answer before the data shard executes it. A read after that lacks the write, but the fork has it.
So the fork's state is later than its request. It has no write that began after the lock, and nothing is lost.

**Cause.** A lock stopped writes only at their admission. An admitted write can still wait for its pacing delay, for the confirmation of its position, and for its commit.

**Fix.** Each delayed append, also a conditional one, checks the locks again when its delay ends. `ExtendDelay` now runs under the machine's read lock for that.
The fork's read after its lock waits for the appends that had passed their last check, which are usually applied by then. Later appends do not prolong that wait. `Apply` is unchanged.

**Tests.** `TestInterruptedForkOmitsAPacedWrite` and `TestForkIsNotCommittedBeforeAProposedWrite` fail without the fix.
On real processes, about 80 forks whose connections were closed beside a paced load did not show the bug before the fix: the time between the catalog's commit and the data shard's command is too short.

**Cost.** A paced write can wait for a lock after its delay, and a fork for one more commit. A leader of `7af6b8b` does neither.

| Rejected option | Obstacle |
|---|---|
| Only the second check | It leaves the writes that wait for a confirmation or a commit |
| Only the fork's wait | With a pacing delay it outlasts the lock's timeout, so a paced bulk load would starve forks |
| Refuse the write in `Apply` | It needs a cluster version, and a client that repeats the write |
