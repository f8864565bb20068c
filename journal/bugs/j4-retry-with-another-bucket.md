# J4: an internal retry applied a write twice

**Found by** an independent test of the replicated log, by a model.

**Symptom.** A client sent each upsert once and got 200. Records that it then deleted, and read as absent, returned. It needed a write that waits for a confirmation,
a confirmation that fails before it is sent, and a lost reply of the commit.

**Cause.** The log client renewed `FirstAttemptTime` before each attempt until one was ambiguous, and kept the request ID. The leader joined the retry to the unconfirmed
proposal by ID, and logged the first attempt's deduplication bucket. The next retry searched the second attempt's bucket, found nothing, and was applied again.

**Fix.** One request ID has one bucket. The client takes a new ID whenever it takes a new time, which is safe because no earlier attempt can be appended then.
The leader refuses an attempt whose bucket differs from that of the proposal with its ID, because query nodes of `7af6b8b` still renew the time. Either half stops the bug, and neither needs a cluster version.

**Rejected.** Keeping the first time for all attempts. It comes from one leader's clock, which may be more than 15 s behind the next one's, so every retry would be refused until the deadline.

**Tests.** `TestRetryWithAnotherBucketIsAppliedOnce` sends the attempts of the released client, and found the value twice. `TestEnvelopeFollowsTheLeaderAndFreezesItsBucket` required one ID with two times, and now forbids that.

**Cost.** After a confirmation that could not be sent, the retry and later writes to that collection wait until the first position expires: 0.25 to 1 s.
