# A new shard got slots while it had two replicas

**Found by** seeds 1423, 2345 and 3170 of `TestSlotMovesUnderFaults`, once its faults started in the middle of moves.

**Symptom.** After the loss of one disk, in a cluster whose status showed three replicas everywhere, an added shard never had a leader again.

**Cause.** A shard's founders are voters from its first entry. The system shard took "a leader, and three voters" as the end of the founding, and removed the founders
from the map. A founder that was down or partitioned until then never created its replica, and depended on a snapshot from a leader.

**Fix.** The founding ends, and slots arrive, only when each voter's heartbeat lists the shard. Test: `TestNewShardIsNotReadyUntilEachVoterHasAReplica`.
