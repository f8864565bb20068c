# B63 between nodes: forwarded reads deadlocked on their tenant's memory

**Found by** a search for the mistake of [B63](b63-deletes-deadlock-on-memory.md) elsewhere (`forwarded_large_gets_deadlock.py`).

**Symptom.** 36 clients got results of 40 MB through three query nodes. 22 of 87 requests got 429, mostly `too many bytes in flight`. Through one node, all 136 succeeded.

**Cause.** A node reserves a large result before it asks the owner for it. Such requests held the tenant's share on every node, so no owner had memory for the forwarded reads.

**Fix.** The pool counts the memory of requests that wait for another node. If that and the memory of its waiters are what blocks a forwarded read, one such read
at a time may exceed the share. It uses the same overdraft as the read of a delete, so a tenant's bound is unchanged.

**Tests.** `TestForwardedReadGetsMemoryWhileItsHoldersWaitForAnotherNode` fails without the fix. `TestNodesThatForwardToEachOtherDoNotDeadlock` runs the cycle, and checks the bound.

**Cost.** Each forwarded call locks the pool twice more.

**Rejected.** If forwarded reads always went first, other nodes could starve the tenant's requests to the owner.

**What remains.** The overdraft can go to the coordinator of a partitioned collection, which itself waits for other nodes. Two of those, on nodes whose
shares are both full, can wait for each other until their deadline. That follows from the code, and was not reproduced.
