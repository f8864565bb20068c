# Batch queries deadlocked on their tenant's memory

**Found by** an independent test of [B55's fix](b55-queries-with-many-vectors.md), which caused it (`batch_queries_deadlock_on_memory.py`).

**Symptom.** With 25 queries of 8 vectors and 10 patterns on a collection beyond the disk cache, the node became idle until the deadline. Most queries got 429 `too many bytes in flight`.

**Cause.** The memory pool assumed one waiter per request, but each goroutine of a batch reserves its own window. The request that got the overdraft had further waiters behind
those of another request, which waited for its end. Concurrent waiters could also count their request's memory several times as blocked, and exceed its cap together.

**Fix.** A request has at most one waiter. Its other reservations start when that wait has ended, each within its own deadline.

**Tests.** `TestRequestsWhoseGoroutinesReserveConcurrentlyAllFinish` fails without the fix. `TestConcurrentReservationsOfARequestFailIndependently` covers the deadlines.

**Cost.** One channel per wait.

**Limit.** A goroutine keeps its search slot while it waits for memory. Other uncached batches may then search one vector at a time, as they did before B55's fix.
