# A damaged checkpoint store no longer costs the log

**Problem.** One bad block in Pebble made a node discard all its shards, although its WAL and its memory were intact. Two such nodes ended every
shard of a cell ([A43](../bugs/a43-two-damaged-checkpoints.md)), and the only remedy was a backup. Asking the peers first, as the scrub did, covered neither
a compaction nor a start.

## A running node

It writes all keys from memory to one table, and replaces the store's content with `IngestAndExcise`. That needs no quorum, and works for an only replica.

| Option | Result |
|---|---|
| A new Pebble directory, and a rename | Not built. It needs two renames, between which there is no store, and must close the iterators of snapshots and backups |
| A range deletion and all keys, in one batch | Not built. The damaged tables stay until a compaction, which has to read them, and all large values are in memory at once |
| One table, ingested over the whole key range | Chosen. One change of the manifest drops the old tables unread, and open iterators stay valid |

- **A machine must write all its keys.** An omitted kind of key would be lost at the next start. `statemachinetest` compares the full write with the accumulated changes at every restart,
  and a quarter of the simulation's seeds rebuild one store before they compare the replicas.
- **Large catalog attributes exist only on disk.** An unreadable one is fetched from another replica, and verified with the checksum in memory. Reads of it are repeated meanwhile.
  If no replica has it, only requests that return it fail, until a user replaces it or deletes its collection. Ordinary checkpoints continue, unless one needs that value,
  as after a rename: the WAL then grows until the rebuild.
- **Pebble repeats a failed compaction of level 0 without delay.** A concurrency of 0 would divide by zero in it, so the store has its own scheduler.
  Its first version panicked in 1 of 600 simulated runs: Pebble keeps a waiting manual compaction after its cancellation. The scheduler now stops before that.
- **Pebble searches every block with a wrong checksum for a flipped bit.** With blocks of 20 KB, a client's retries made that 96% of a test's 40 s of CPU time. Unreadable keys are now remembered until the next commit.

## A start

There is no memory to rebuild from. The plan was an operator's command that forces a new configuration on the intact replica. That loses
every write which only the two damaged nodes had, although their logs hold it. Instead, each commit copies the Raft state to a file, which makes the WAL readable without the store.
The replica keeps its ID, vote and log, takes the checkpoint of any other replica, and appends its own later entries. A checkpoint holds only committed entries, so
that needs no leader, and the replica never has less than it acknowledged. The copy costs two syncs per checkpoint, which run beside Pebble's flush.

Rejected: letting a replica without keys vote and lead. The intact replica may be behind, so a leader without state would have to replicate, and then hand over.

A node of `52382ff` sends no such checkpoint. After 10 s the replica therefore reports itself as missing, and a leader replaces it.

**What is impossible.** The state at index N is a checkpoint at some index C and the entries from C to N. Entries are deleted once a checkpoint covers them and 5 minutes have passed, or sooner if the WAL needs the space.
So the state cannot be computed if all checkpoints of a shard are damaged while its nodes are stopped, or if the log of the only intact replica ends before the first entry that the other logs still have.
The effects of the entries in between then exist only in the damaged tables. Continuing from the older checkpoint would return deleted records and name deleted segments, which a backup's
hold prevents. The shard waits with the reason `checkpoint` (`TestShardWaitsIfNoLogContinuesTheOnlyCheckpoint`).
[A43](../bugs/a43-two-damaged-checkpoints.md#all-stores-are-damaged-at-a-start) has the proof, and the salvage of shards whose own blocks are intact.

The first version also refused a checkpoint that ends directly before the first entry of the log, because a start does not know the term of that position. That failed 8 of 60 runs of a test.
