# E5: combining updates exhausted a compactor's memory

**Found by** an independent test of heavy use (`combined_metadata_exhausts_compactor_memory.py`).

**Symptom.** Ten updates that repeated one ID with 3,844 short keys took a compactor past 10 GiB.

**Cause.** `CombineOperands` collected the fields of all operands, at 48 bytes for 6 logged ones, and sorted them in one step of over 10 s.

**Fix.** It merges the encoded operands pairwise, which are already sorted. That holds at most twice their size, and far less if keys repeat.
Query nodes and the gateway's check of merged sizes use the same function.

**Test.** `TestCombinedMetadataTakesMemoryInProportionToItsBatch`.

**Cost.** None found. Merges and delta flushes still reserve no memory.
