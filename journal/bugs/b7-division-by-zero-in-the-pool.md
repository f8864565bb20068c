# B7: a saturated pool node divided by zero

**Found by** an independent test of the read path (`saturated_pool_node_divides_by_zero.py`).

**Symptom.** After the last query node outside the pool was killed, queries got 500, and a conflicting delete by filter ended the process.

**Cause.** `selectReader` took a hash modulo the number of query nodes outside the pool.

**Fix.** Without such nodes, only the collection's owners are readers.

**Test.** `TestSaturatedPoolNodeRoutesWithoutOtherQueryNodes`.

**Cost.** None.
