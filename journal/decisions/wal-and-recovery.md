# The shared WAL, checkpoints and lost disks

## Making fdatasync cheap

A 16 KiB write and `fdatasync` on ext4, median of 500, three alternating runs on a shared machine:

| File | µs |
|---|---|
| Growing | 971, 722, 670 |
| Reserved with `fallocate` | 728, 641, 528 |
| Already written | 364, 439, 415 |

Only written blocks avoid the file system's journal. Zeroing every file would double the bytes written, so a busy log
recycles deleted files and zeroes one only when none is ready. Recycling has two costs. Old batches look valid, so every
checksum is salted per file and offset. And deleted data lingers, so spares expire and unused tails are zeroed.

Files were first recycled only at the budget, or after five minutes. With a budget of several GiB, profiles of servers on virtual machines then showed 7 to 16% of the CPU
in zeroing, probably because each page of the page cache was touched for the first time. Files are now reused once the unneeded ones exceed half of the needed ones.
The next run still showed 6%: a checkpoint releases several files at once, and all but two were deleted. They are now released one at a time, as spares are used.

## Direct I/O and zeroing

CPU time of the writing thread, in µs per 7 KB (one step on one replica), with one `fdatasync` per batch. Two runs of a C loop over 48 MiB, on a shared virtual machine with ext4:

| File | Batches of 120 KiB | Batches of 600 KiB |
|---|---|---|
| Recycled | 13.4; 11.7 | 4.6; 4.2 |
| Recycled, with `O_DIRECT` | 10.7; 10.8 | 2.8; 3.3 |
| Growing | 28.0; 29.1 | 7.6; 7.7 |
| Zeroed first, zeroing included | 19.1; 17.7 | 9.8; 10.2 |

`O_DIRECT` saves 1 to 3 µs on each of three replicas. But the compactor later reads each payload once, which then takes 79 to 88 µs instead of 3. So the page cache stays.

Zeroing pays only for small batches, and always doubles the bytes written. A log whose batches average more than 256 KiB now grows its files until it can recycle them. That change was not timed by itself on a cluster.

## A WAL beyond its budget

During a load at 110 to 190 MB/s, one server's WAL grew to 9.4 GiB with a budget of 6, and filled the disk. Admission control follows the emptiest quorum, so nothing limited a single follower.
The logs show snapshots and lagging replicas, but not which of them retained the oldest file. Two causes each got a failing test:

- A paced snapshot retains the WAL of both nodes while all other groups write at full speed. Pacing now ends at 65% of either budget.
- A follower that lags in one group accepted the entries of all others. At its budget it now gets only those that release its oldest files, or that a quorum needs.
  The leader decides, because only it knows whether it needs the follower. In the test, the WAL had reached 2.6 times the budget.

The limit is not exact: up to 6 MiB per group are in flight, and snapshots are never held. A node whose disk is physically full still refuses snapshots until something else frees space.

That was not enough. In the next load, a follower's WAL reached 16.9 GB. Its leaders logged 18 aborted snapshots of one group, whose leadership kept moving, and the entries of each stayed behind the file
that the old replica retained. The WAL was back within its budget nine minutes later. Leadership no longer moves voluntarily during a snapshot, but **aborted snapshots remain unbounded**.
Refusing them would deadlock, because only a complete one releases that file. A bound needs snapshots staged outside the shared WAL, which is not built.

## Torn write or corruption

Testing for a zero sector, as etcd does, fails on recycled files. Here a batch is written only after its predecessor is
synced, so any valid later batch proves that an invalid one was durable. Damage to the very last batch cannot be classified
locally; it lowers the sequence number, which peers and the marker then report as a rollback. `Open` writes nothing, because a
node that restarts in a loop would otherwise count its way past the lost sequence.

Entries can be megabytes while a read needs one request's bytes, so checksums cover 4 KiB chunks, not records.

## Checkpoints

Pebble runs without its own log, and a commit is a flush: the keys are written once, and there is no second log whose torn
tail could silently roll a checkpoint back. The entry index is not checkpointed. Recovery rebuilds it by verifying every WAL
file, which finds corruption before the node votes, at 0.37 s for 307 MiB in the page cache (one run). A WAL of tens of
gigabytes would need a parallel scan or a stored index.

## Lost disks

A snapshot is built as a separate replica instance, and replaces the old one in one commit. The same path creates learners,
so a node with an empty disk needs no special protocol: it announces a new incarnation, and leaders replace its replicas. Under
about 4,000 writes/s with 16 groups, a node that had been down for 4 s caught up in 0.3 s, and an emptied one (214 MiB) was a voter
again in 0.8 s; no write took more than 46 ms meanwhile (one run).

[rollback-witnesses.md](rollback-witnesses.md) covers a rollback while the object store is down.

## What testing found

- Followers do not talk to each other in Raft, so only the leader knew a follower's sequence. If the marker was stale and the
  other follower became leader, a rollback went unnoticed. Now every replica sends its sequence to all others four times a second.
  We found this after disabling the peer check left every test passing, and the stricter test then failed on the real code.
- Disabling three other checks (votes in the WAL, waiting for apply after ReadIndex, keeping a log that covers a snapshot) also went
  unnoticed by 16 seeds of the random fault test. Each now has a scripted test.
- Pebble repeats a compaction of a corrupt table without delay until it is closed. Under simulated time that loop kept a sleeping
  WAL sync from ever finishing, in 3 of about 500 seeds. The store now closes first.

## Damage that a restart did not see

`TestRandomFaults` (seed 3) once left a group with one replica of three. Its faults were repeated with logging: 12 of 640 runs failed, and the four
that were read had the same cause. A bit was flipped in a checkpoint table, and the node restarted normally, because loading the live keys does not read every block.
A compaction found the damage one or two rounds later, just as another node lost its disk. Two faults that were far apart thus became a lost majority.

The test was right, so it is unchanged. A restart now verifies every block of every table, as it already did for the WAL. None of 960 runs failed afterwards.
It adds about 0.7 s to a restart at 3 million collections ([independent-check.md](../measurements/independent-check.md#two-late-commits)). Damage that occurs while a node runs is still found only when the block is read.
