# J12: a paused query node accepted a revoked key

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** Requests that were sent 3 s after a revocation or a suspension got 200 when their node resumed (7 of 7 runs). They read a later record, and deleted another.

**Cause.** A request used a cache of up to `--key-cache-timeout` without asking whether the node had tried to refresh it.

**Fix.** A timer ticks every refresh interval. If a request or a tick finds that two intervals have passed without one, by the monotonic or the wall clock, keys wait for a refresh that starts after that.
If it fails within 1.6 s, the node counts as cut off, and serves its cache as documented.

Waiting whenever the cache is stale needs no timer. It was rejected by reasoning: each election in the system shard would then delay the requests of all tenants on all nodes.

**Tests:** `TestResumedNodeRefreshesBeforeItAcceptsAKey`, `TestOnlyTheFirstRequestAfterAPauseWaitsForAnUnreachableSystemShard`.

**Cost.** One more timer per query node, and one reading of the clock per authentication. A node that was starved of CPU for two intervals also waits for one read. A shorter pause delays a revocation by its length.
