# M34 and M35: the Python package and a copy from Chroma did not retry

**Found by** an independent test of the clients beside restarts, by a model. Release `7af6b8b` has both.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| M34 | After 10 idle minutes, a write that met a restart of 1 s raised `UnknownOutcomeError` within 3 s of its 60 | The package kept an issue time until it got 412, and that status is final after an attempt with an unknown outcome. A refused connection counted as one | An issue time is renewed after 60 s. An attempt that could not connect has a known outcome |
| M35 | A restart of a query node failed 124 to 150 of 400 collections | The first request for each collection failed at once, to report a wrong address quickly | That ends with the client's first response |

**Tests.** `test_write_after_an_idle_period_repeats_a_lost_request`, `test_refused_connection_leaves_an_expired_issue_time_renewable` and `TestOpenCollectionWaitsForAnEndpointThatHasAnswered` fail without the fixes.
Both original scripts failed 3 of 3 runs before, and passed 3 of 3 after.

**Rejected.** The import's 10 s: each renewal counts as an idempotency key, so an agent that writes every few seconds would need twice as many. Treating a quick 412 as a refusal: a restore or an accepted loss also ends an issue time, and may have kept the write.

**Cost.** At most one more request per minute for each `Collection` that writes. With an `--idempotency-age` below 2 minutes, an issue time can still expire during the retries. A copy whose target stops for good waits for `--retry-timeout` once.
The first version of the fix waited for each collection (`TestOpenCollectionWaitsOnceForAnEndpointThatHasStopped`).
