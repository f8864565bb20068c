# A43: two nodes with damaged checkpoints both discard their state (partly fixed)

**Found by** an independent test of operator tools.

**Symptom.** Two of three running nodes had damaged checkpoint tables. They discarded their state 78 ms apart, and the cluster stayed unavailable.

**Cause.** The first node rejoined through `claimRepair`. The second was a leader, and read its table to send a snapshot.
Pebble's `DataCorruption` callback ended its session without `claimRepair`. One damaged leader beside one replaced disk takes the same path.

**Fix.** The callback only records the error, and the reader fails. The node hands over its leaderships and refuses new ones, so that an intact node
sends the snapshots. The scrub returns the recorded error, and the node rejoins through `claimRepair`.

**Test.** `TestLeaderWithADamagedCheckpointKeepsItsStateBesideAnEmptyDisk`. The original script, whose second discard came from a snapshot, passed 3 of 3 runs.

**Cost.** Damage that a snapshot or a backup finds is repaired at the next scrub, instead of at once.

**What remains.** Two reads still end the session at once. No fix of them was implemented.

- A Pebble compaction (`two_damaged_checkpoints.py`, which makes them frequent). Pebble repeats a failed compaction, and level 0 grows meanwhile,
  so ignoring the error does not suffice: compactions would have to be suspended until the repair.
- `ReadValue`, for a catalog attribute that is not in memory. A checkpoint can need that value.
