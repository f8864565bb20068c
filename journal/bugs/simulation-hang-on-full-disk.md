# A simulation run sometimes never ended

**Found by** a run of 10,000 seeds, in which one batch did not end. In a second run of 5,000, seed 5712 hung and left a stack dump.

**Cause.** It is in the harness. A disk filled in the virtual instant in which its node opened the checkpoint store. `pebble.Open` then waited for space while it held
the database's mutex, and Pebble's compaction scheduler blocked on that mutex. `testing/synctest` does not count that as durable blocking, so virtual time stopped and the
disk never emptied. With a real clock, the wait ends.

**Fix.** The simulation's disks have space for the three small files that `pebble.Open` writes after it has started the scheduler. No run could ever pass a full disk at that point.
The exemption lasts for the whole process, because a node opens the store again after it has discarded damaged state.

**Test.** `TestDiskThatFillsDuringAStartDoesNotStopVirtualTime` hangs with the same stacks without the change.
