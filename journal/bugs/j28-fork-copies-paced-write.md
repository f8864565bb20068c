# J28: an interrupted fork can copy a paced write

**Open. Found by** a review of forks, by a model, and then shown by a test on virtual time.

**Symptom.** A write is paced, for up to 3 s. A fork locks its source meanwhile, and its request ends without an answer before the data shard executes it. A read after that lacks the write, but the fork has it.
So the fork's state is later than its request. It has no write that began after the lock, and nothing is lost.

**Cause.** A lock stops writes at their admission, which precedes the pacing delay.

**Test.** `TestKnownIssueInterruptedForkCopiesAPacedWrite`.

**Options.** None of these was built.

| Option | Obstacle |
|---|---|
| Check the locks again when the delay ends | `ExtendDelay` runs under the leadership's mutex, without the machine's lock. A paced conditional append has no such callback |
| Delay a fork's lock while a paced write is in flight | A paced bulk load would starve forks, and a write can be admitted between the lock's admission and its application |
| Refuse the write in `Apply` | It needs a cluster version, and a client that repeats the write |
