# F38: a node without replicas kept deleted data in its quarantine

**Found by** an independent test of operator procedures, by reading. `quarantine_keeps_deleted_data.py` reproduces it.

**Symptom.** A server was killed and drained, and started again with a damaged WAL. A deleted document was still in `quarantine/wal` after the WAL's purge bound.

**Cause.** Only an arriving snapshot deleted the quarantine, and a node without assigned replicas gets none.

**Fix.** A node with a quarantine and no replica reads the cluster status every 5 s. It deletes the quarantine if every shard has a leader, has exactly its target voters,
and has no replica or target on this node. That is stricter than the state `drained`, after which an operator may discard the disk.
A status that was requested before a further discard deletes nothing.

**Test.** `TestDrainedNodeDeletesItsQuarantineOnlyIfAllShardsAreReplicated` fails without the deletion, and also with an unconditional one.

**Cost and limit.** Such a quarantine is available for diagnosis only for seconds. It stays, with its deleted data, while any shard has no leader or an unfinished move, because it may then be the last copy.

**A limit.** An independent test of this fix damaged all three replicas of one shard in a cell of five (`snapshot_deletes_last_copy_in_quarantine.py`). Another shard's snapshot then
deleted each quarantine, as in `e462288` and as docs/internals/log.md says. The shard answers 503 and needs a backup. A new sentence that promised more was removed.
