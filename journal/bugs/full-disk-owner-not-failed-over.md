# Reads failed while their owner's disk was full

**Found by** an independent test of clients, by reading. `owner_with_full_disk_is_not_failed_over.py` confirms it: with 200 MB of IDs, reads got 429 although another query node had an empty disk.

**Cause.** A view's IDs and vector codes must fit the disk or 128 MiB of overflow memory. Otherwise the load fails with `ErrFull`, which has the code of an overload, so no other node was asked.

**Fix.** The cache records whether the disk caused `ErrFull`: a write failed, or the free space has lowered the capacity. The node then answers as unavailable, and as stalled to probes.
The read goes to the next node, also if the owner received it itself, or has used all its retries.

**Rejected.** A failover after every `ErrFull`. If `--disk-cache-bytes` is too small on all nodes, one collection would evict the views of three nodes instead of one.

**Test.** `TestOwnerWithAFullDiskIsFailedOver`. Partitioned collections and the case of exhausted retries are untested.

**Cost.** The owner keeps the collection, so each read can first download up to 128 MiB there. Without another node, the status is 503 instead of 429.
