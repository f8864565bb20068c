# A29: a read by IDs returned records twice during a split

**Found by** reading in an independent test of the read path, and reproduced by an independent test of recorded requests (`split_during_cold_load_duplicates_rows.py`).

**Symptom.** A `get` of 500 IDs returned more than 500 rows, and a `query` returned duplicates in place of other records. A cold partition's load had ended just after a split.

**Cause.** `selectViews` asks once per partition whether its parent still serves. If the parent began to serve between two calls, it was read beside the partitions that were already selected.

**Fix.** A parent is not selected if it overlaps the previous selection. A read without IDs already required all partitions of the parent.

**Test.** `TestParentThatBeginsToServeIsNotReadBesideItsPartition`.

**Cost.** None.
