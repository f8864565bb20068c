package placement

import (
	"slices"
	"time"
)

// A cell that cannot give its shards a fast quorum borrows nodes of other cells. These substitutes hold its replicas,
// and lead and stand by like its own nodes, until it has recovered (journal/decisions/spreading-a-loss.md).

// slowMajorityPeriod exceeds the hold-down of a node that has stalled once.
const slowMajorityPeriod = 5 * time.Second

// needsSubstitutes reports whether a node of the cell is dead, or enough are slow to be the majority of a shard.
func (c *draftCell) needsSubstitutes(replicationFactor int) bool {
	return slices.ContainsFunc(c.nodes, func(node *draftNode) bool { return !node.IsActive }) ||
		2*countMatches(c.nodes, func(node *draftNode) bool { return node.IsSlow }) > replicationFactor
}

// isSubstitute requires that node has a replica of the shard.
func (s *draftShard) isSubstitute(node *draftNode) bool {
	return s.needsSubstitutes && node.cellID != s.cellID
}

// avoidsNode reports whether a replica on node could undo restoreHealthyMajority.
func (s *draftShard) avoidsNode(node *draftNode) bool { return s.needsSubstitutes && node.IsSlow }

// getReplicaLoad makes a slow node a substitute only after the others have maxInheritedShare times its replicas.
func (s *draftShard) getReplicaLoad(node *draftNode) int {
	if node.IsSlow && node.cellID != s.cellID {
		return int(maxInheritedShare * float64(node.replicaCount))
	}
	return node.replicaCount
}

// restoreHealthyMajority moves a slow follower of a busy shard whose every quorum has a slow node. The destination is
// neither slow nor congested, and ends with at most maxInheritedShare times an even share of the replicas.
func (d *draft) restoreHealthyMajority(shard *draftShard) {
	hasBeenSlow := func(node *draftNode) bool {
		return node.IsLive && node.IsSlow && d.getAge(node.lastHealthyTime) >= slowMajorityPeriod
	}
	shardsPerNode := float64(len(d.shards)-1) / float64(len(d.nodes))
	isBusy := shard.getWeightedRate()*shardsPerNode >= minRateMargin
	if !shard.needsSubstitutes || !isBusy || 2*countMatches(shard.target, hasBeenSlow) < len(shard.target) || !shard.isConverged() {
		return
	}
	maxReplicaCount := int(maxInheritedShare * shardsPerNode * float64(len(shard.target)))
	var bestSource, bestDestination *draftNode
	for _, source := range shard.target[1:] {
		destination := shard.selectEligibleDestination(d.nodes, source, func(node *draftNode) bool {
			return node.isAvailable() && !node.IsSlow && !node.isCongested && node.replicaCount < maxReplicaCount &&
				shard.countZonePeers(node, source) <= shard.countZonePeers(source, source)
		})
		if source.IsSlow && destination != nil && (bestDestination == nil || destination.replicaCount < bestDestination.replicaCount) {
			bestSource, bestDestination = source, destination
		}
	}
	if bestDestination != nil {
		shard.replaceReplica(bestSource, bestDestination)
	}
}
