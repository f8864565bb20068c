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
