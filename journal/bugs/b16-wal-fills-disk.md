# B16: a WAL that filled the disks never drained

**Found by** an independent test of the replicated log, with `wal_that_fills_disks_never_drains.py`.

**Symptom.** In an object-store outage, the WAL filled disks that were smaller than `--wal-bytes`. Writes still got 503 after the store had returned.

**Cause.** Admission control reserved the end of the budget for compaction commands, but not the end of the disk. Releasing a file needs such a command and a checkpoint.

**Fix** (`disk_space.go`). The node reads the free space ten times a second, and lowers its budget to what the disk can hold. Every rule for the budget then
applies to the disk. Below that is a reserve that entries never use. A follower that reaches it stops appending, [learns what its shards have released](b3-removed-replica.md), and can still checkpoint and restart.

**Tests.** Before the fix, `multiraft` `TestWritesStopBeforeTheWALFillsASmallDisk` failed, and `TestFollowerThatHasFilledItsDiskRestartsAndRecovers` timed out.

**Cost.** Up to 64 MiB of each disk stay unused. Writes near a full disk get 429 instead of 503.

**Rejected.** A reserve file: once it is deleted, the WAL or another program takes the space before the checkpoint does.

**Limit.** If other programs take all free space on a majority, and the WAL has no unneeded file, writes resume only when they return the reserve.

**A regression.** An independent test of this fix showed that a quarantine that left less than the reserve made the node refuse the snapshot that would delete it
(`quarantine_blocks_snapshots_on_small_disk.py`). A valid snapshot header now deletes the quarantine before the checks of the free space. `TestNodeRejoinsIfItsQuarantineFillsTheDisk` fails without that.
