# M24: a timed-out write of the Python package restored a deleted record

**Found by** an independent test of the clients, by a model.

**Symptom.** `upsert_records` raised `UnknownOutcomeError` in an outage. A later `delete_records` succeeded, and then a proxy delivered the upsert, which was applied although it had a key and an issue time.

**Cause.** The package cancelled a write only after an error response. At its timeout, or at `KeyboardInterrupt`, it forgot the key.

**Fix.** The process keeps the key of every write that ends with an exception of the transport. Its next write to that collection ID, through any object, first cancels it, and fails if it cannot.

**Rejected.** One cancellation at the timeout fails in the same outage.

**Limits.** Until then, another process's write can precede the late one.

**Test.** `test_abandoned_write_cannot_follow_the_next_one`.

**Cost.** One request after such a failure.
