# B25: a read error at a start caused a crash loop

**Found by** an independent test of the replicated log, with `unreadable_file_causes_crash_loop.py`.

**Symptom.** With `EIO` from one WAL file or checkpoint table, the node exited at every start. A running node with the same error from its WAL rejoined.

**Cause.** WAL recovery and the checkpoint store passed every system error on, and only corruption makes a node rejoin.

**Fix.** A failed read of an open file is corruption, in the WAL and the checkpoint store, at a start and later. Errors of `open`, `write` and `fsync` stay fatal,
because a missing permission or a descriptor limit says nothing about the data.

The first version discarded its state four times a second on a disk that also failed the reads of new files, and each discard replaced the quarantined original.
A later discard now keeps the original, and the node exits after three damaged new states. The script's `--checkpoint` case exposed that: it injects the error by path, and a new checkpoint store reuses the path.
For that reason the case still fails. With the error bound to the original file, as for a bad sector, it passed in three runs, and failed on `e462288`.

**Tests.** `multiraft` `TestReadErrorAtAStartMakesTheNodeRejoin` and `TestDiskThatFailsEveryReadStopsTheNodeAndKeepsTheQuarantine` failed before their fixes.

**Cost.** A transient read error now costs a rejoin. The state stays in `quarantine/` until a leader sends a snapshot.

**A regression.** An independent test of this fix showed that one transient `EIO` made an only replica, or two of three, discard intact state for good (`transient_read_error_ends_cluster.py`).
After a read error, at a start or later, a node now stops its replicas, waits 3 s, and discards its state only if every shard has a leader. Otherwise it exits as before.
`TestReadErrorDiscardsOnlyStateThatOthersCanReplace` fails without that.
