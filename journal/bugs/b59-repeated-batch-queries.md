# B59: a forwarded batch query ran four times, and missed its deadline

**Found by** an independent test of clients (`forwarded_batch_query_runs_twice.py`).

**Symptom.** Queries with about 3,000 vectors on 200,000 records took 7 s through the owner, and got 429 through another node. The hedging node used as much CPU time as the owner.

**Cause.** Large scans run on the `Searcher`'s workers, whose time no `Meter` counted. A hedge therefore never reached its limit of 50 ms. The owner also took the read for a cheap one, so it
discarded the result and had the read repeated after a memory reservation. A read that had waited seconds for the object store was repeated in the same way.

**Fix.** Each search adds its share of the work units' time to its `Meter`. A hedge checks that sum before each vector. A read of 1 s or more is also not repeated unless its deadline leaves twice its duration.
That duration omits the waits for processors and memory, or else an overload would exempt every result from its reservation.

**Tests.** `TestWorkerTimeEndsALimitedMeterAtItsNextSearch` and `TestForwardedReadIsRepeatedOnlyIfItsDeadlineAllows` fail without the fix.
In the script, the hedging node now uses 0.4 to 0.9 CPU seconds, and the owner 6 to 7.

**Cost.** A few clock reads per read and work unit (not measured). An expensive batch query on a paused owner is no longer answered by its hedge, and waits for the failover like other expensive reads.

**Rejected, by reading.** Ending a hedge right after a scan would discard the finished work of a single vector on a very large slice, for which hedges exist.

**Limit.** The workers' time still does not count towards the tenant's share of the processors. The workers have [their own division](scan-workers-across-tenants.md).
