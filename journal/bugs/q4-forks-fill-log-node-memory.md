# Q4: one tenant's forks filled the memory of every replica

**Found by** an independent test of the lifecycle of collections, by a model.

**Symptom.** 800 forks of a collection with 20,000 unflushed deletes grew a log node by over 800 MiB. All got 200.

**Cause.** A fork copies the index of its source's tail, about 50 bytes per batch. Its admission counted only payload bytes, 18 per such batch, and concurrent forks all passed it.

**Fix.** The admission also limits the batches of a tenant's tails in the shard, to one per 2 KiB of `--max-tenant-log-bytes`. It runs again once the fork has locked its source, and then counts every fork that holds such a lock.
Both checks precede the catalog's commit. The count is derived state, and `Apply` is unchanged, so it needs no cluster version.

**Test.** `TestForksAreChargedForTheBatchesOfTheirTails`. In the reproduction 51 forks succeed, the others get 429 until the flush, and the node grows by 64 to 88 MiB.

**Cost.** A fork takes one more read while its source is locked. In a burst near the limit, forks refuse each other although some would fit.

[Q8](q8-forks-retain-the-wal.md) extended this to bytes.

**Not covered.** A fork's manifest entries count against no limit but the quota of collections. Undeletes skip the admission. A leader of an earlier release applies only the limit on bytes.
