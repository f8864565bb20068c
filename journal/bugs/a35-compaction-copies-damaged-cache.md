# A35: a compaction copied damage that appeared during its upload

**Found by** an independent test of clients, `compaction_copies_damaged_tombstone.py`. One changed bit in a compactor's cache file
permanently resurrected a deleted record, or changed a vector.

**Cause.** A compaction kept slices of the mapped file for tombstones and inherited vectors, and wrote them without verifying them again.
The writer also copied the rest of any value unverified after its output had blocked in the middle of that value.

**Fix.** Tombstones are copied when they are collected. An inherited vector is verified at each use. A value during which the output
was flushed is verified again afterwards. The other inputs, log batches and deltas, are on the heap.

**Tests.** `TestDamageDuringAnUploadChangesNoInheritedValue` and `TestDamageDuringAnUploadChangesNoTombstone` damage every block in turn.

**Cost.** A merge holds its tombstones' IDs on the heap. A flush verifies each block of inherited vectors up to once per pass.
