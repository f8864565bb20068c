# A panic in a job ended each compactor in turn

**Found by** reading the code. No input that causes such a panic is known.

**Cause.** Nothing recovered in a job, and the shard gives a failed job to the next compactor.

**Fix.** A panic in a job's goroutine, or in one that builds a segment, fails that job or task with the stack in its error.

**Tests.** `TestPanicFailsOnlyItsJob`.

**Cost and limits.** The goroutines that the engine starts recover by themselves. The test does not reach them.
