# J5: a restart after a failed fsync left a gap in the WAL

**Found by** an independent test of the assumptions about Linux, by a model.

**Symptom.** A thin-provisioned volume was full for one write. The log nodes exited, restarted and acknowledged writes. After the next reboot all of them logged
`has sequence=19, expected 18` and discarded their state.

**Cause.** Recovery synced each file and then read it through the page cache. After a failed writeback Linux keeps the pages, marks them clean and reports the error once.
So the new process's sync wrote nothing, and it continued behind a batch that was not on the disk.

**Fix.** A seal proves that its batch was synced. If the last batch has none, `wal.Open` evicts its pages, writes them again and syncs them. A failure ends the start, and the next one repeats it.
The eviction is a precaution from reading: ext4 keeps the block mapping of the failed write with the pages. It cannot replace the write, because it is only a hint.
The receipt file of a query node ignored a failed sync. The node now logs it and writes all slots again.

**Tests.** A failed sync of the simulated disk now leaves its bytes readable and unwritten, until they are written again. The earlier tests restarted after a power loss, which hid the bug.
`TestRestartAfterAFailedSyncLeavesNoGap` and `TestReceiptsAreWrittenAgainAfterAFailedSync` fail without the fix.

**A wrong first attempt.** The simulated disk turned the bytes of a failed sync into zeros, and the rewrite was rounded to 2 MiB. A failed rewrite then erased synced batches in the simulation.
A disk keeps the previous content of a sector that it has not written, and the model now does too. The rewrite is rounded to pages.

**Cost.** A start after a power loss or a failed sync writes the pages of the last batch again. No start syncs the other WAL files any more.
