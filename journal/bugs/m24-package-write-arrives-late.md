# M24: a timed-out write of the Python package restored a deleted record

**Found by** an independent test of the clients, by a model.

**Symptom.** `upsert_records` raised `UnknownOutcomeError` in an outage. A later `delete_records` succeeded, and then a proxy delivered the upsert, which was applied although it had a key and an issue time.

**Cause.** The package cancelled a write only after an error response. At its timeout, or at `KeyboardInterrupt`, it forgot the key.

**Fix.** The process keeps the key of every write that ends with an exception of the transport. Its next write to that collection ID, through any object, first cancels it, and fails if it cannot.

**Rejected.** One cancellation at the timeout fails in the same outage.

**Limits.** Until then, another process's write can precede the late one.

**Test.** `test_abandoned_write_cannot_follow_the_next_one`.

**Cost.** One request after such a failure.

## What the first fix missed

An independent test of the fix, by a model, delivered the late write in three more cases. Only `send_write` cancelled.

- A repeated first page of `copy_changes` checked that the target was empty before anything had cancelled the earlier `add`, and a page without records never cancelled it. Each call now cancels first (`test_repeated_copy_cancels_the_abandoned_first_page`).
- The next write came from the wrapped chromadb collection. An abandoned write now adds a request hook to that client's session (`test_abandoned_write_cannot_follow_a_write_of_chromadb`). chromadb's methods on another client, like another process, do not cancel.
