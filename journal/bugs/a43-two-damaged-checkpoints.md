# A43: two nodes with damaged checkpoints both discard their state

**Found by** an independent test of operator tools.

**Symptom.** Two of three running nodes had damaged checkpoint tables. They discarded their state 78 ms apart, and the cluster stayed unavailable.

**Cause.** The first node rejoined through `claimRepair`. The second was a leader, and read its table to send a snapshot.
Pebble's `DataCorruption` callback ended its session without `claimRepair`. One damaged leader beside one replaced disk takes the same path.

**First fix.** The callback only records the error, and the reader fails. The node hands over its leaderships and refuses new ones, so that an intact node
sends the snapshots. The scrub returns the recorded error, and the node rejoins through `claimRepair`.

**Test.** `TestLeaderWithADamagedCheckpointKeepsItsStateBesideAnEmptyDisk`. The original script, whose second discard came from a snapshot, passed 3 of 3 runs.

**Cost.** Damage that a snapshot or a backup finds is repaired at the next scrub, instead of at once.

**What remained.** Two reads still ended the session at once.

- A Pebble compaction (`two_damaged_checkpoints.py`, which makes them frequent). Pebble repeats a failed compaction, and level 0 grows meanwhile,
  so ignoring the error does not suffice: compactions would have to be suspended until the repair.
- `ReadValue`, for a catalog attribute that is not in memory. A checkpoint can need that value.

**Final fix.** The store is [repaired](../decisions/checkpoint-repair.md), and nothing is discarded. The script gets 503 after two discards on `52382ff`, and now passes.

**H9.** `claimRepair` remains for a damaged WAL. Its probe of a sync reported at most 400 ms, and the limit was twice the node's own duration, so from 200 ms on every peer passed.
A peer whose probe fails or times out no longer counts (`TestScrubKeepsADamagedReplicaOnASlowDiskBesideASlowerOne`).

## All stores are damaged at a start

The earlier argument that this cannot be repaired was too broad. Two of its cases had all the data, and are now repaired.

| Case | Fix | Test |
|---|---|---|
| Every node has a damaged block, but not in the same shard. All shards stopped | A start copies each replica whose blocks are readable, if the damaged store's own Raft state equals the copy of that state. Otherwise the index of its keys is unknown | `TestNodesWithDamageInDifferentGroupsLoseNoWrite`, `TestOnlyTheGroupWithoutAnIntactCheckpointWaits` |
| The intact replica has the entries that the others have deleted, but no leader has told it that they are committed | The request for a checkpoint carries the term of the last deleted entry. By Raft's log matching, a log with that entry is committed up to it | `TestIntactReplicaCommitsTheEntriesThatTheDamagedOnesHaveDeleted` |

**Claim.** Let a shard have a committed entry that no log holds any more, and that no intact checkpoint covers. Damage may replace the bytes of a checkpoint with any others.
Then no recovery procedure is correct in all such executions, unless it refuses to serve.

**Proof.** Take two executions that are equal except for entry i, an acknowledged change of a collection's metadata: to `a` in one, and to `b` in the other.
Let every replica that received i write a checkpoint and delete the WAL file with i, let no backup follow i, and stop all processes. The value is then only in those checkpoints:

- A replica that did not receive i has the same disk in both executions.
- The remaining WAL files, the copy of the Raft state, the commit records and the receipts hold other entries, terms, indexes and configurations, which are equal.
- Segments and disk caches hold no collection metadata.

Let the damage overwrite the files of those checkpoints with zeros, to equal lengths. All disks and the bucket are now equal in both executions, so any procedure has the same distribution of outcomes in both.
A read must return `a` in one and `b` in the other. So each answer that the procedure can give is wrong in one of them.

The shard therefore waits with the reason `checkpoint`. A further copy would only change the number of copies in the proof.
The claim is about all damage, not each instance: a single flipped bit could be searched for, and a store whose manifest or Raft state is damaged can still have intact tables. Neither is attempted,
because nothing could verify the result. The stores stay in `quarantine/` until a snapshot arrives.
