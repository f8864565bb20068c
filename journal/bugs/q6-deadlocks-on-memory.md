# Q6: first searches and conflicting patches deadlocked on memory

**Found by** an independent stress test, by a model.

**Symptom.** With 120 clients that patched the same 5,000 records through two query nodes, both nodes were idle for 6 to 9 s of 31, with waiters for memory. 200 first searches of a collection all got 429 after 10 s.

**Cause.** A request waited for memory while it held something for which the holders of that memory waited. The patch with the collection's reservation waited for its forwarded read, and the owner's share was held by queued
patches, which kept the results of all their failed rounds. The builder of an inverted index did the same with its slot ([Q5](q5-text-index-exceeds-memory-budget.md) fixed that), and so did the builder of a string order.

**Fix.** The holder of a reservation or of a builder's slot does not wait for memory.

- A patch, a transaction or a write with `if_versions` releases a round's memory before it queues.
- Its round with the reservation gets memory at once or fails, also on the nodes to which it forwards reads. One such round per tenant may exceed the share; otherwise three large patches could displace each other without end.
  After a failure the mutation ends its reservation, leaves the queue, and continues with a round that may wait.
- The builder of a string order reserves before other reads can wait for it.

**Not changed.** A request that holds only memory still waits for more, and the overdraft resolves those waits. Restarting such a read would repeat its scan whenever its result does not fit.
The grouped reads of deletes by filter still wait with priority, because 256 members with patterns do not fit at once. A read that holds a slot of a limiter still waits, which the limiter's queue timeout bounds.

**Tests.** `TestRoundWithReservationNeverWaitsForMemory`, `TestForwardedReadOfALockedStepDoesNotWaitForTheOwnersMemory` and `TestBuildOfAStringOrderDoesNotWaitForMemoryThatItsWaitersHold`.
The nodes of the reproduction are never idle now. They are overloaded: on five cores, a quarter to a half of its patches succeed within their deadline, as with one node.

**Cost.** A shortage repeats a round. A forwarded read carries the flag in the lowest bit of `maxUnreservedBytes`. An earlier release takes it for a size, and waits as before.
