# K31: returning two nodes to their disks in turn left shards unavailable

**Found by** an independent test of the fix of [K4](k4-latest-disks-discarded.md), by a model.

**Symptom.** Two of three nodes had started without their volumes. The first returned to its disk, and about 6 s later the second. All 32 collections stayed unavailable, and no quarantine was left.

**Cause.** The third node rejected the first returned disk, and accepted it a moment later. The shards got a leader, which promoted the second node's empty disk.
That made the first disk redundant, and its node discarded it on the strength of the outdated rejection. The second node's return then removed the second of three voters.

**Fix.** Once its shards are redundant, a node waits for a further rejection before it discards its disk (`waitForNextRejection`). Peers reject every frame of a disk that they do not accept.
A disk that every peer accepts therefore stays, and keeps its voters. That state is not new: it already followed a restart of all nodes.
The remedy of the reason `data` now says to stop all affected nodes before any returns, so that no empty disk is promoted in a shard that has lost its majority.

**Tests.** `TestAcceptedDiskStaysAVoterUntilTheSecondDiskReturns` fails without the fix. `second_returning_disk_ends_shards.py --nodes 3` passes with it.

**Cost.** A superseded disk is discarded one frame later, and not while its node sends none. No format or protocol changes.

## More log nodes than replicas

**Symptom.** With four nodes, 16 to 18 of 32 collections still stayed unavailable, in 3 of 3 runs.

**Cause.** Another shard had promoted the first node's empty disk, and could replace that member only if the node took a later incarnation. The only way to one was to discard the whole disk.
During that rejoin, each resumed shard had two voters, one of them on the second node's empty disk.

**Fix.** A superseded disk that still has a voter raises its incarnation instead (`raiseIncarnation`). The high half of an incarnation orders the disks, and the random low half now identifies one.
The disk takes a high half above the marker's, and keeps its low half. Peers accept it like any later disk. Leaders keep the members with that low half, and replace the others.
The restart rule is unchanged, because the replicas have only restarted. If the low halves of two disks are equal by chance, the leader learns from the node's answers that it lacks the replica.

A configuration change also raised a peer's recorded incarnation while the returned disk was being heard. The leader could then add a learner for a disk that was gone, and remove the intact voter.
A configuration now raises only the record of a silent peer.

**Tests.** `TestReturnedDiskKeepsItsVotersWhileAnotherGroupReplacesItsLaterDisk` fails without the raise: no write succeeded with the delays of 0 to 0.3 s.
The script with four nodes passed 4 of 4 runs, and the test has replaced it. The change of the recorded incarnation comes from reading, and has no test of its own.

**Cost.** No format changes. A node of `7af6b8b` would drop the messages of such a disk, so the raise needs the cluster version `StateValidation`. Below it the disk is discarded as before.

**Rejected.**

- Not counting the second node's empty disk. It cannot be told from the replacement of a disk that is lost for good, beside which the first node must rejoin.
- Keeping the quarantine until the rejoin ends. The leader removes the old replica before it promotes the learner, so the quarantine holds no voter by then.
- A delay before the discard only moves the window.
- Letting every peer lower its record. A peer would need a poll for each rejection, and the marker would name a disk that is gone.
