# B2: aborted snapshots filled a follower's disk

**Found by** a bulk load, and reproduced by independent tests with `aborted_snapshots_fill_disk.py` and `aborted_snapshots_fill_disk_permanently.py`.

**Symptom.** Behind a link that reset its connections, a follower's WAL grew to three times its budget and filled the disk. The node never recovered.

**Cause.** Every attempt wrote its entries to the shared WAL, behind the file that the stale replica retained. Only a complete snapshot released that file, and a full disk refused every snapshot.

**Fix.** The stale replica now [releases its files](b3-removed-replica.md) without the snapshot, so aborted attempts are deleted. If another shard retains
the older files, the node refuses new snapshots at its budget. WAL files are also deleted while a snapshot is being installed, because that step itself waits for disk space.

**Test.** `multiraft` `TestAbortedSnapshotsDoNotAccumulate` had 4.5 MB in a WAL of 2 MiB before the fix.

**Cost.** A follower at its budget waits for compaction before it gets a snapshot. An aborted snapshot still starts again from its first chunk.
