# B63: concurrent deletes by `$regex` deadlocked on their tenant's memory

**Found by** an independent test of recent fixes (`large_pattern_deletes_deadlock.py`, `small_pattern_deletes_deadlock.py`).

**Symptom.** With 8 clients that delete by a pattern of 320,000 instructions, or about 200 with a short one, nothing progressed until the deadline.
Deletes got 429 or 503, and the tenant's upserts waited for 7 to 10 s.

**Cause.** Each read reserved its patterns' memory until the end of the request. Queued deletes held the tenant's share, and waited for the running group,
whose next read waited for memory. The overdraft did not apply, because it only considers requests that wait for memory.

**Fix.** There are two rules.

- A read releases its patterns' memory when it ends. A read of a partitioned collection therefore no longer holds it while it waits for other nodes.
- The reads of a running group precede the tenant's other reservations, and one at a time may exceed the share. The first rule alone would leave the
  deadlock for queued deletes that hold large bodies or results.

**Tests.** `TestReadReleasesTheMemoryOfItsPatterns` fails without the first rule, and `TestGroupReadsWhileQueuedDeletesHoldTheTenantsMemory` without the second.

**Cost.** A tenant can exceed its share by two requests instead of one. The node's limit, and the sixteenth of it that no overdraft takes, are unchanged.

**What remains.** Each read compiles a large program again, also under the collection's reservation. Beside 8 such deleting clients, the median upsert took 0.1 s (one run, shared machine).

## Two regressions

An independent test of these fixes found both.

- In `deletes_deadlock_on_feed_slots.py`, deletes that waited for a [slot of the change feed](concurrent-deletes-beside-bulk-load.md) held the memory that the slots' holders needed.
  Those reads now have priority too. Test: `TestFeedEvaluationGetsMemoryBeyondTheShare`.
- In `limited_deletes_fill_node_memory.py`, each member of a group took the overdraft in turn and kept its result, up to 960 MiB, and another tenant waited for 5 to 7.5 s.
  A read now gets that overdraft only while its tenant is within 64 MiB of its share, apart from the other overdraft. One run then peaked at 661 MiB, and the other tenant waited for at most 0.42 s.
  Test: `TestStepsWithPriorityThatKeepTheirMemoryDoNotFillTheNode`.

That script's own deletes had [another cause](b63-limited-deletes-deadlock-on-results.md).
