# K23: `accept-loss` omitted the cells without a seed

**Found by** an independent test of slot moves, by a model.

**Symptom.** All disks of two cells were rolled back. With the founders as `--seeds`, the command accepted only the first cell's losses, said nothing of the second, and waited.

**Cause.** A client learns the other log nodes from the system shard, which was waiting too. `cluster resume` had the same gap.

**Fix.** `accept-loss` adds the members in the commit records. `resume` runs without the object store, so it asks the system shard once that serves, and says so if it does not.

**Found on the way.** The first disks of all nodes have one incarnation. The search for shards without a replica compared only that number, so it took a replaced disk for the former one,
and could create a shard again, empty, although the former disks had it. It now compares the disk at each member's address.

**Tests.** `TestAcceptLossIncludesCellsWithoutASeed` and `TestResumeIncludesCellsWithoutASeed` fail without the added addresses. They did not while both cells were founders, which know each other.
`TestShardIsLostOnlyIfNoDiskMayHaveAReplica` has the equal incarnations.

**Cost.** `resume` waits up to 10 s for a system shard that does not serve.
