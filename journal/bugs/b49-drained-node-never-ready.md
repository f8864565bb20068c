# B49: a drained node was never ready after a restart

**Found by** one run of the simulation's seed 8772.

**Symptom.** A node without replicas was drained and restarted. It stayed unready, although every shard had all its voters.

**Cause.** Such a node cannot tell whether it has [lost replicas with its disk](a4-readiness.md), so it waited until no move was pending. A replica outside its shard's cell
counted as a pending move. A second node was draining, and after a third had died, no node could take its replicas.

**Fix.** The node waits only until every shard's voters equal its target, and none is on this node.

**Test.** `lognode` `TestDrainedNodeIsReadyAfterARestartBesideAnUnfinishedDrain` fails without the fix. It was built from the seed's log.

**Cost.** None known.
