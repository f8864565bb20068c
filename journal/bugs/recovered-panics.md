# A panic in one read ended each node that took it

**Found by** a review of the code. No input is known that causes such a panic.

**Symptom.** With an injected panic, a forwarded read ends its owner. The failover would then send it to the next node.

**Cause.** Only the gateway's own goroutine recovered. A panic that it recovered within a barrier left the view blocked.

**Fix.** `panics.Recover` logs the stack, and returns an error without it. It guards the execution of reads, their goroutines for partitions, hedges and rendering, a view's log read, the groups of deletes by filter, and compaction jobs. `pagefault.Recover` does the same in the engine, and a table whose change was interrupted is closed.

The RPC server does not recover, because its handlers include Raft's. Neither do a node's permanent background loops, which would stop unnoticed. A recovered panic fails the simulation.

The same review found that a failed background load of a manifest was not logged. It now is, at most once per second.

**Test.** `query` `TestPanicInAReadEndsNoNodeAndBlocksNoView` ended the process before the fix.

**Cost.** A few deferred calls per read.

**Q17.** The other RPC handlers of package `query`, for probes, pushed batches and hints, now recover too (`TestPanicInAProbeEndsNoNode`).

## Log nodes

**Found by** reading the handlers for Q17. No input is known that causes such a panic.

**Symptom.** With an injected panic, a read of a state machine ended its log node, and the client would have repeated it on each replica.
On a server it was worse: a local handler runs on its caller's goroutine, so the gateway recovered, and the replica's lock stayed held. The next `Apply` would have blocked.

**Fix.** `Machine.Read` and `Reply.Complete` recover, on leaders and followers. They change no replicated state, and every machine releases its own locks with `defer`.
Any other panic of a local handler now ends the process through `panics.EndProcess`, as it does for a remote caller.

**Ending the node is intended for the rest.** The admission of a command registers its request ID, and updates the leader's reservations and its record of the writes in flight.
Conditional writes and expiry rely on those, and nothing undoes half of such an update. The command has not been logged, so the restarted node does not meet it again, unless its client still retries.
The long polls of the placement map take no tenant's input, and are treated like background loops.

**Tests.** Without the fix, `lognode` `TestPanicInAReadFailsOnlyThatRead` ended the process, and `rpc` `TestCallerCannotRecoverFromAPanicOfALocalHandler` failed.

**Cost.** One deferred call per local call, and up to two per read.
