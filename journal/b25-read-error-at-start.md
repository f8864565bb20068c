# B25: a read error at a start caused a crash loop

**Found by** an independent test of the replicated log, with `unreadable_file_causes_crash_loop.py`.

**Symptom.** With `EIO` from one WAL file or checkpoint table, the node exited at every start. A running node with the same error from its WAL rejoined.

**Cause.** WAL recovery and the checkpoint store passed every system error on, and only corruption makes a node rejoin.

**Fix.** A failed read of an open file is corruption, in the WAL and the checkpoint store, at a start and later. Errors of `open`, `write` and `fsync` stay fatal,
because a missing permission or a descriptor limit says nothing about the data.

**Test.** `multiraft` `TestReadErrorAtAStartMakesTheNodeRejoin` failed before the fix.

**Cost.** A transient read error now costs a rejoin. The state stays in `quarantine/` until a leader sends a snapshot.
