# F44: an export of a partitioned collection took 15 times its backlog in heap

**Found by** an independent test of operator tools (`export_heap_grows_with_partition_count.py`).

**Cause.** A delta segment belongs to every partition, and each of the partitions read its own copy.

**Fix.** The partitions of an export share one read per segment. For a backlog of 117 MiB and 32 partitions, peak anonymous memory fell from
2,309 to 648 MiB, in one run each.

**Test.** `TestPartitionsOfAnExportShareEachDeltaSegment`.

**Cost.** All delta segments stay in memory until the last partition is loaded.
