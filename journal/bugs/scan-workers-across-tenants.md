# One tenant's large searches made another's miss their deadlines

**Found by** a check of the scheduler after [the wider search margin](a39-low-recall-of-one-topic.md) (`large_searches_delay_other_tenant.py`).
An independent test of batch queries found the wrong status (`one_distant_vector_repeats_batch_query.py`).

**Symptom.** While 256 clients queried 400,000 uniform rows, another tenant's query with 100 vectors on 140,000 rows took 7.3 s in one run, and got 503 in a second.
On `916ecbd` it took 0.4 s. A query that reached its deadline on the scan workers got 503 `unavailable` instead of 429.

**Cause.** The workers served units by due time alone. Once a tenant's scans were behind schedule, each vector of another tenant waited for that whole backlog.
The wider margin makes such scans five times as expensive, so the backlog grew. The wait for the workers ended with the context, not 0.2 s before it like the scheduler's other waits.

**Fix.** Of the tenants with a due unit, a worker serves the one with the fewest running units. The wait ends at the scheduler's deadline, with its 429.
The query now takes 1.4 s. Each figure is from one run on a shared machine.

**Tests.** `TestTenantsWithDueUnitsGetEqualWorkerCounts` and `TestWaitForTheWorkersEndsAsOverloadedBeforeTheDeadline` fail without the fix.

**Cost.** A timer and a few allocations per search on the workers (not measured).

**Limits.** A unit is not preempted, and a shared one lasts longer the more searches share it. With one worker (two processors), the order is still that of the due times.
A tenant that is alone uses all workers, which are more than half of the processors.

**Tried: half of the processors as workers.** One node with 5 processors served 256 clients on 400,000 uniform rows. With 2 workers instead of 4, it used 3.3 cores instead of 3.6 to 3.7,
because reranks have their own slots. Another tenant's p99 was 31 ms instead of 26 to 33. The limit was not kept: it would also take up to half of the scan workers of a pool node.
The high p99 beside such scans had [another cause](unmetered-block-verification.md).

**Checked by reading.** The number of running workers follows the measured lag, and the limit of a hedge the measured time, so neither needs a new estimate.
