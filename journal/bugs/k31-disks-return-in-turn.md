# K31: returning two nodes to their disks in turn left shards unavailable

**Found by** an independent test of the fix of [K4](k4-latest-disks-discarded.md), by a model. It is partly fixed.

**Symptom.** Two of three nodes had started without their volumes. The first returned to its disk, and about 6 s later the second. All 32 collections stayed unavailable, and no quarantine was left.

**Cause.** The third node rejected the first returned disk, and accepted it a moment later. The shards got a leader, which promoted the second node's empty disk.
That made the first disk redundant, and its node discarded it on the strength of the outdated rejection. The second node's return then removed the second of three voters.

**Fix.** Once its shards are redundant, a node waits for a further rejection before it discards its disk (`waitForNextRejection`). Peers reject every frame of a disk that they do not accept.
A disk that every peer accepts therefore stays, and keeps its voters. That state is not new: it already followed a restart of all nodes.
The remedy of the reason `data` now says to stop all affected nodes before any returns, so that no empty disk is promoted in a shard that has lost its majority.

**Tests.** `TestAcceptedDiskStaysAVoterUntilTheSecondDiskReturns` fails without the fix. `second_returning_disk_ends_shards.py --nodes 3` passes with it.

**Cost.** A superseded disk is discarded one frame later, and not while its node sends none. No format or protocol changes.

## What remains

With more log nodes than replicas, another shard may have promoted the first node's empty disk. The returned disk must then be replaced, and taking the second node's empty disk away during that rejoin still ends shards.
With four nodes, 16 to 18 of 32 collections stayed unavailable in 3 of 3 runs. The first node was unready until it had rejoined, and 4 of 4 runs that waited for its `/readyz` passed.

These options were considered and not built:

- Not counting the second node's empty disk. It cannot be told from the replacement of a disk that is lost for good, beside which the first node must rejoin.
- Keeping the quarantine until the rejoin ends. The leader removes the old replica before it promotes the learner, so the quarantine holds no voter by then.
- A delay before the discard only moves the window.

A complete fix replaces single replicas of a returned disk, and keeps the others. That needs an incarnation per replica instead of per disk.
