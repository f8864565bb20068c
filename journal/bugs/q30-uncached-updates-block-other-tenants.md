# Q30: uncached updates give another tenant's writes 429

**Found by** an independent test of the compactor's disk cache under load, by a model. The bug is open, and `8b2099ae` has it too. No data is lost.

**Symptom.** One compactor had 3 processors, 32 MiB of disk cache and S3's latency. Four tenants with 60,000 records of 384 dimensions each sent 80% metadata updates and 20% upserts.
A fifth upserted 5,000 records/s. None of its flushes committed for about 50 s, so its backlog reached the limit of 250,000. The compactor used about 0.8 processors.

| One run of 90 s each | The fifth tenant's 429 responses | Uncached builds |
|---|---|---|
| 32 MiB of disk cache | 103 | 133 |
| The same with `8b2099ae` | 55 | 164 |
| 4 GiB of disk cache | 0 | 0 |

Collections with 50 records/s got no 429 in the runs whose output was read. The default cache of 16 GiB was not tested.

**Cause.** `writeSegmentWithinCapacity` waits for one of two uncached builds while its flush holds a `ClassDrain` slot and [its reservation](e16-uncached-inherited-values.md) of the FIFO semaphore `flushMemory`.
One collection can hold up to `MaxParallelFlushes` slots, and 3 processors give four. So a short flush waits behind other tenants' slow ones. No profile has shown whether the slots or the memory ran out in those runs.

**Test.** `TestKnownIssueFlushesThatWaitForAnUncachedBuildBlockAnotherTenantsFlush` blocks the reads of uncached builds. Four tenants' flushes hold all slots, only two of them build, and a fifth tenant's backlog stays.
With three such tenants it is indexed. The test shows neither the 429 nor a wait for `flushMemory`.

**No fix was tried.** The bug was found too late to test a change to the scheduling of flushes under load.

**The fix to try.** Keep one slot and its share of `flushMemory` for flushes that need no uncached build. A flush that would wait for such a build in the last slot returns its job to the shard, which grants another collection's first.
Releasing only the slot during the wait would not suffice, because the flush keeps its log and its reservation.
