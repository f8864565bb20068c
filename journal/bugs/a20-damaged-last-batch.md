# A20: a damaged last batch was taken for a torn write

**Found by** an independent test of the replicated log, with `corrupt_majority_loses_write_silently.py`.

**Symptom.** Two of three nodes acknowledged a delete and were killed. One bit of that delete flipped on each disk. After the restart the record was back, with status 200.

**Cause.** Recovery reported an invalid batch as corruption only if a later batch followed it. The last batch has no successor, so it was dropped without a message.

**Fix.** After each sync, and before the acknowledgement, the writer puts a seal at the next batch's offset: a valid header with the next sequence and an
impossible body length. Recovery already takes that for a torn successor, so the format keeps its version, and the released binaries read it alike.
A node with such damage now rejoins, and a majority of them leaves the shard unavailable, as documented.

**Test.** `wal` `TestDamageToTheLastSyncedBatchIsCorruption` failed in all nine cases before the fix.

**Cost.** One `pwrite` of 20 bytes per batch, without a sync. A single node with a damaged last batch now needs snapshots, where it used to get one batch again.

**Rejected.** Refusing every invalid tail makes a power loss of all nodes fatal. Syncing the seal doubles the latency of a commit.

**Remaining case.** The seal is absent if power fails before its writeback, or if the damage also covers it. The disk then has exactly the bytes
of a torn write, so no local rule can tell them apart. It is a rollback of one batch, to which [the commit records](a24-rolled-back-majority.md) apply.
