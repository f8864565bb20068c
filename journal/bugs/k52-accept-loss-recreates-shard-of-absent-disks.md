# K52: accept-loss creates a shard again whose replicas are on absent disks

**Found by** an independent test of the fix of [K49](k49-unrecorded-shard-blocks-recovery.md), by a model. That fix caused it. Before it, only a shard that had moved without a record was affected.

**Symptom.** The store refused all commit records of a new cell, which got a shard with records. Its three nodes then started on empty disks. `accept-loss` exited with 0 and created the shard again, empty.
After the return to the original disks, that shard's collections did not serve until a second acceptance. An operator who had trusted the output and discarded those disks would have lost the records.

**Cause.** A disk counted as replaced only if a commit record named another one at its address. No record named these nodes.

**Fix.** One `diskSurvey` replaces the two searches, and needs positive evidence that a node has no other disk with a replica. Without it, the command names the shard, the nodes and the remedy:
their latest disks, or a backup. The survey's answer has two new fields, and an earlier release, which omits them, counts only on its first disk. Nothing new is stored.

| A node that may be a member of an unrecorded shard | Evidence | Shard is created |
|---|---|---|
| First disk of its name, also rolled back | The initial incarnation, also in the marker `nodes/NAME` | Yes |
| Later disk that had finished its rejoin, also rolled back to a copy from after that | `HasRejoined`, and the marker names that disk | Yes |
| Emptied disk, or a copy from during its rejoin | No `HasRejoined` | No |
| Earlier disk of a name that has had a later one | The marker or a record names the later disk | No |
| No marker, or no answer | None | No |

The map has only the desired replicas, so every registered log node may be a member. For a recorded shard, each member must run on its recorded disk and have no later one in its marker.
Only its other desired replicas need the evidence above. `--offline` creates no shard itself, and the second call applies these rules. [K54](k54-system-shard-recreates-forgotten-shard.md) has the shards that the system shard creates.

**Rejected.** Only first disks: K49 would return for every cluster that has ever replaced a disk. A record of another shard that names the current disk: it may be newer than the replacement.

**Tests.** `TestAcceptLossRefusesUnrecordedShardsOfEmptiedDisks` fails without the fix, and follows the remedy. `TestShardIsLostOnlyIfNoDiskMayHaveAReplica` has the cases,
and `TestAcceptLossCreatesAnUnrecordedShardOnLaterDisks` the second row. On real processes, the command refused and all 16 collections were intact in three of three runs. The scripts of K49 and K50 passed three times each.

**Cost and limit.** One GET per log node if a shard has no replica. An emptied disk in any cell withholds an unrecorded shard, and cannot finish its rejoin while that has no leader.
An empty disk that starts after its marker and all records of it were deleted is a first disk to every check.
