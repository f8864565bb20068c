# K6: another shard's snapshot deleted the last copies in the quarantine

**Found by** an independent test of the documented limits, by a model. [F38](f38-quarantine-of-a-drained-node.md) had recorded it as a limit.

**Symptom.** One byte flipped in the WAL of each replica of one shard, at different records. Within 30 s no disk had the shard's acknowledged record.

**Cause.** Five places deleted quarantined state on local evidence: the first chunk of any snapshot, a third discard, and three in the replacement of a damaged checkpoint store. Two others asked the cluster, each with its own test.

**Fix.** `checkRedundancy` polls the nodes, and requires for each shard of a state a majority of voters that have caught up and hear a leader. It decides the only deletion of the quarantine, and the discard after a read error or of a superseded disk.
The shards come from the state's copy of the node state. If that is unreadable, all known shards count. Further states and stores get numbered directories. A node that keeps its quarantine reports the reason `quarantine`.
With [K4](k4-latest-disks-discarded.md), a quarantined state can return to service.

**Rejected.** Letting a node with a wrong checksum wait before the move to the quarantine. It cannot load that state, so it would answer no poll, and after a power loss of all nodes the other two need that answer
to elect the leader that it waits for. One damaged disk would stop its shards. The move deletes nothing and can be undone.

**Tests.** `TestQuarantineOutlastsTheSnapshotOfAnotherGroupAndCanReturn` and `TestFurtherDiscardsKeepEveryQuarantinedState` fail without the fix.

**Cost.** Deleted records stay in a quarantine while one of its shards has no majority. A quarantine that fills the disk then keeps the node out of its other shards, until the operator moves it.
