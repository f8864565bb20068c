# M1: the Python package reported a conflict for an applied write

**Found by** an independent test of the clients, by a model.

**Symptom.** After a lost response and a retry later than `--idempotency-age`, `update_records(if_versions=…)` raised `ConflictError` although it was applied. A transaction that took one job deleted two.

**Cause.** The retry conflicted with its own first attempt before the shard checked its issue time, so it got 409. `cancel` ignored the issue time, and answered `applied: false` for a key that it had forgotten.
The package also took 500, and every status of a proxy but 502 and 504, for a refusal.

**Fix.** The read of a key also says whether the request's issue time is valid. If it is not, and the key is absent or canceled, a refusal and a cancellation become 412. The cancellation checks after its commit,
because an issue time never becomes valid again. That is a read, so it needs no cluster version, and it repairs installed packages. The package now counts only an error with the server's JSON as a refusal, and asks `cancel` about any other.
It sends no attempt after its deadline.

**What remains.** An installed package still raises `RequestError` for 500. A leader of `7af6b8b` does not report the issue time.

**Tests.** `TestRefusalAfterAnExpiredIssueTimeDoesNotDenyTheWrite`, `test_response_without_evidence_is_an_unknown_outcome`.

**Cost.** One more read for a cancellation with an issue time. A proxy's own 503 that lasts until the timeout is now `UnknownOutcomeError`.
