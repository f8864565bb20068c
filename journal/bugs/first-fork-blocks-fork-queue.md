# A stalled first fork blocked the other forks of its tenant

**Found by** a review of the fork queue, by a model, and then shown by a test on virtual time.

**Symptom.** A tenant with `max_stored_bytes` sends several forks to a query node that has no complete measurement of it. If the first fork takes over 4 s, the others get 429, although they fit the quota.

**Cause.** Without a measurement the [budget of forks](r9-storage-quota.md) is 0, so the others queue. The first fork's measurement raised the budget, but only the end of a fork woke the queue.

**Fix.** Each measurement wakes it too. There is no cost, and no release had the queue.

**Test.** `TestStalledFirstForkDoesNotBlockForksThatFitItsMeasurement` fails without the fix.
