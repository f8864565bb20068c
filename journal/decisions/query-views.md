# Views: barriers, memory and prefetch

All timings come from a shared 32-core machine (AMD EPYC, load average 12 to 90), with an in-memory log and network.

## Problem

A warm small query is the headline path, and must still see every acknowledged write. Three million collections do not
fit in memory, and most are idle.

## Barriers

The request that needs a barrier sends it and folds the reply on its own goroutine. Requests that arrive meanwhile wait and
share the next one: 21 concurrent queries send 2 barriers. A barrier per request would save those requests up to one round
trip, but would transfer the same tail once per request; it was not built.

Views are keyed by tenant and database as well as by ID. With the ID alone, a request under the wrong tenant could send the
shared barrier, and its 404 would reach the real tenant. For the same reason, a failure caused by the sender's own deadline is
not shared.

`go test ./internal/query -run xxx -bench WarmSearch -cpu 1`, top 10 of 60 rows of 384 dimensions, three runs:

| Path | Time | Allocations |
|---|---|---|
| Local | 9.3 to 9.6 us | 11 |
| Local, filtered to a fifth | 6.3 to 6.5 us | 14 |
| Forwarded, both nodes, without system calls or TLS | 21 to 26 us | 40 |

Stack growth of the RPC handler's new goroutine is 13% of the forwarded path, about 3.5 us. A worker pool would remove it; at
1% of the 0.4 ms budget of a query and a write, it was left.

## Eviction

The policy is S3-FIFO without its ghost queue: new views get a tenth of the budget, and a second query promotes one. A
prefetch followed by one query counts as one use. In the test, a scan of more than ten times the budget leaves a five-view
working set warm; with promotion removed (plain FIFO) the test fails. Hit rates on realistic traffic were not compared.

A hedge or a standby may not displace promoted views. This came from review, not from a measurement: otherwise overload causes
hedges, hedges load second copies, and those evict the first copies.

## Prefetch on write

A barrier for every hinted write would about double the barriers of the `agents` workload. A resident view therefore waits 5 s, and
reads the log only if no query has done so: 200 writes over 11 s cost at most 6 barriers in the test. After 256 KiB it reads at
once, which is also how a view follows a bulk load. No view polls.

## Failover

The first call runs on the request's goroutine, and a timer starts the hedge, so a fast call needs no extra goroutine. In virtual
time, with a killed, paused or 300 ms slow owner, no query took more than the 150 ms hedge delay, at most 10 of 100 waited at
all, and all found the standby warm.

## The tests can fail

| Change | Test that fails |
|---|---|
| Share a barrier that is already in flight | `TestQueriesShareOnlyABarrierThatIsNotSentYet` |
| Partitions answer at their own offsets | `TestPartitionsAnswerAtOneOffset` |
| Keep the manifest after a missing object | `TestMappedViewResolvesAgainAfterItsSegmentsAreMerged` |
| Never promote a view | `TestScanStaysWithinTheBudgetAndKeepsTheWorkingSet` |
| Switch to new partitions at once | `TestSplitDoesNotMakeQueriesWaitForTheObjectStore` |
| Send no standby hints | `TestFailedOwnerIsReplacedByItsWarmStandby` |
