# Q8: one tenant's forks retained the WAL, and another tenant's writes got 429

**Found by** an independent test of resource exhaustion, by a model.

**Symptom.** After 700 forks of a collection with one unflushed patch of 2 MB, 25 and 33 of another tenant's 110 writes got 429. The WAL had 256 MiB.

**Cause.** Each fork flushes its own copy of the tail, and the log entry is retained until the last one has. The admission compared the copies only with `--max-tenant-log-bytes`, whatever the WAL's size,
and concurrent forks all passed it before any was counted.

**Fix.** The admission counts the bytes of every fork that has locked its source, as it does [the batches](q4-forks-fill-log-node-memory.md). Its limit is at most the leader's WAL budget.
So forks cause no more flushes than a full WAL does, and a tenant without forks never reaches the new limit. `Apply` is unchanged.

**Rejected.** A flush before each fork makes forks depend on the object store. One flush for all forks that share a tail needs a new command. A lower limit, such as a quarter of the WAL, would refuse a single fork during a bulk load.

**Test.** `TestCopiesOfATailStayWithinTheWALBudget` created 80 forks without the fix, and 10 with it. In 3 of 3 runs of the script, all 110 writes succeeded, the slowest within 0.5 to 1.3 s. The test has replaced it.

**Cost.** In those runs, 492 of the 700 forks got 429, and must be repeated after the flush. In a burst near the limit, forks refuse each other although some would fit.

## Overlapping forks starved the writes to their source

**Symptom.** Beside 256 clients that forked one collection, 2 of its 4 writes got 429 after 9.8 s.

**Cause.** A write waits while any fork has locked its collection, and the locks overlapped without a gap.

**Fix.** Once a write has waited for 100 ms, the leader delays new fork locks of that collection, until 60 ms after its last attempt. That state is not replicated.

**Test.** `TestOverlappingForksAndWritesTakeTurns` fails without the fix. In 3 of 3 runs of the same load, every write succeeded within 0.5 s, beside 27,000 to 29,000 forks instead of 25,000.

**Cost.** Forks also wait while a write waits for the lock of a crashed fork, until that is resolved.
