# A panic in one read ended each node that took it

**Found by** a review of the code. No input is known that causes such a panic.

**Symptom.** With an injected panic, a forwarded read ends its owner. The failover would then send it to the next node.

**Cause.** Only the gateway's own goroutine recovered. A panic that it recovered within a barrier left the view blocked.

**Fix.** `panics.Recover` logs the stack, and returns an error without it. It guards the execution of reads, their goroutines for partitions, hedges and rendering, a view's log read, the groups of deletes by filter, and compaction jobs. `pagefault.Recover` does the same in the engine, and a table whose change was interrupted is closed.

The RPC server does not recover, because its handlers include Raft's. Neither do a node's permanent background loops, which would stop unnoticed. A recovered panic fails the simulation.

The same review found that a failed background load of a manifest was not logged. It now is, at most once per second.

**Test.** `query` `TestPanicInAReadEndsNoNodeAndBlocksNoView` ended the process before the fix.

**Cost.** A few deferred calls per read.

**Q17.** The other RPC handlers of package `query`, for probes, pushed batches and hints, now recover too (`TestPanicInAProbeEndsNoNode`). Those of a log node still end it, because they share locks with its replicas.
