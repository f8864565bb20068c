package placement

import (
	"cmp"
	"slices"

	"github.com/nerola/logvec/internal/statemachine"
)

// maxMovingShardCount bounds the shards that are moving when another move starts, because each move transfers a
// snapshot. It applies to each receiver, and to each group of as many nodes of a cell as a shard has replicas. Moves off
// dead and draining nodes are not limited.
const maxMovingShardCount = 2

// getWeight returns 0 for the system shard and an unused one, and otherwise 1.
func (s *draftShard) getWeight() int {
	if s.id == statemachine.SystemShard || s.IsUnused {
		return 0
	}
	return 1
}

func (s *draftShard) appendReplica(node *draftNode) {
	s.target = append(s.target, node)
	node.replicaCount += s.getWeight()
}

// replaceReplica puts destination last, so that the standby succeeds a replaced leader.
func (s *draftShard) replaceReplica(source, destination *draftNode) {
	if source.Name == s.substitute || destination.Name == s.evacuatedNode {
		s.evacuatedNode, s.substitute = "", ""
	}
	s.target = removeValue(s.target, source)
	source.replicaCount -= s.getWeight()
	s.appendReplica(destination)
}

func (s *draftShard) hasVoter(node *draftNode) bool { return slices.Contains(s.Voters, node.Name) }

// isConverged reports whether the shard's Raft configuration equals its target.
func (s *draftShard) isConverged() bool {
	return len(s.Learners) == 0 && len(s.Voters) == len(s.target) && countMatches(s.target, s.hasVoter) == len(s.target)
}

// countZonePeers returns the number of replicas, other than excluded, in the zone of node.
func (s *draftShard) countZonePeers(node, excluded *draftNode) int {
	return countMatches(s.target, func(replica *draftNode) bool { return replica != excluded && replica.zone == node.zone })
}

// selectDestination returns the best of nodes for a replica that replaces source, or nil. source may be nil. Ties are
// broken by a hash, so that a cell's shards use all of its links.
func (s *draftShard) selectDestination(nodes []*draftNode, source *draftNode) *draftNode {
	return s.selectEligibleDestination(nodes, source, (*draftNode).isAvailable)
}

func (s *draftShard) selectEligibleDestination(nodes []*draftNode, source *draftNode, isEligible func(*draftNode) bool) (best *draftNode) {
	getRank := func(node *draftNode) int {
		if node.cellID == s.cellID {
			return 2 * s.countZonePeers(node, source)
		}
		return 2*s.countZonePeers(node, source) + 1
	}
	for _, node := range nodes {
		if !isEligible(node) || slices.Contains(s.target, node) {
			continue
		}
		if best == nil || cmp.Or(getRank(node)-getRank(best), s.getReplicaLoad(node)-s.getReplicaLoad(best),
			cmp.Compare(computeScore(node.seed, int(s.id)), computeScore(best.seed, int(s.id)))) < 0 {
			best = node
		}
	}
	return best
}

// getReplicaLoad makes a slow node a substitute only after the others have maxInheritedShare times its replicas.
func (s *draftShard) getReplicaLoad(node *draftNode) int {
	if node.IsSlow && node.cellID != s.cellID {
		return int(maxInheritedShare * float64(node.replicaCount))
	}
	return node.replicaCount
}

func (d *draft) moveReplicas() {
	movingCounts, cellWidths := map[CellID]int{}, make(map[CellID]int, len(d.cells))
	for _, cell := range d.cells {
		cellWidths[cell.id] = len(cell.nodes) / d.replicationFactor
	}
	countMove := func(shard *draftShard) {
		for _, id := range shard.listCells() {
			movingCounts[id]++
		}
		for _, node := range shard.target {
			if !shard.hasVoter(node) {
				node.incomingCount++
			}
		}
	}
	for _, shard := range d.shards {
		shard.cancelEvacuation(d.nodes)
		shard.evacuateReplica(d.nodes)
		if !shard.isConverged() {
			countMove(shard)
		}
		if leader := shard.findLeaderInCell(); leader != nil {
			leader.leaderCount += shard.getWeight()
		}
	}
	isMovable := func(shard *draftShard) bool {
		isBusy := func(id CellID) bool { return movingCounts[id] >= maxMovingShardCount*max(1, cellWidths[id]) }
		return shard.isConverged() && !slices.ContainsFunc(shard.listCells(), isBusy)
	}
	for _, cell := range d.cells {
		for _, shard := range cell.shards {
			if shard.substitute != "" && isMovable(shard) && shard.returnReplica(cell) {
				countMove(shard)
			}
		}
		for moved := cell.improveReplicas(isMovable); moved != nil; moved = cell.improveReplicas(isMovable) {
			countMove(moved)
		}
	}
}

// listCells returns the shard's cell, and that of its preferred leader, which sends the snapshots, if it differs.
func (s *draftShard) listCells() []CellID {
	return slices.Compact([]CellID{s.cellID, s.target[0].cellID})
}

// isAwaitingHandover reports whether moveLeaders will take the leadership from node, with a warm-up.
func (s *draftShard) isAwaitingHandover(node *draftNode) bool {
	isLeading := node == s.target[0] || node.Name == s.Leader && s.transferEndTime != 0
	return isLeading && node.IsLive && len(s.target) > 1 && s.Leader != ""
}

// findLeaderInCell returns the first replica that suits the shard as its leader, or nil.
func (s *draftShard) findLeaderInCell() *draftNode {
	if index := slices.IndexFunc(s.target, func(node *draftNode) bool { return s.getLeaderRank(node) == 0 }); index >= 0 {
		return s.target[index]
	}
	return nil
}

// canMoveReplica reports whether the replica on source may move now. While a node is unavailable only its own replica may, if that
// has to leave its cell anyway. A shard that changes its cell moves one follower and then its leadership, so that the new cell
// sends the other snapshots.
func (s *draftShard) canMoveReplica(source *draftNode) bool {
	leader := s.target[0]
	if unavailableCount := len(s.target) - countMatches(s.target, (*draftNode).isAvailable); unavailableCount > 0 {
		return unavailableCount == 1 && !source.IsLive && source.cellID != s.cellID
	}
	if s.transferEndTime != 0 { // A snapshot would block the transfer.
		return false
	}
	return leader.cellID == s.cellID || !s.isAwaitingHandover(leader) || (source != leader && s.findLeaderInCell() == nil)
}

// evacuateReplica moves one replica off a dead or draining node. A running draining node takes a dead node's replica if no
// active node can, because the replication factor has priority over a drain.
func (s *draftShard) evacuateReplica(nodes []*draftNode) {
	for _, source := range s.target {
		if source.IsActive || s.isAwaitingHandover(source) {
			continue
		}
		destination := s.selectDestination(nodes, source)
		if destination == nil && source.IsDead {
			destination = s.selectEligibleDestination(nodes, source, func(node *draftNode) bool { return node.IsLive && !node.IsDead })
		}
		if destination != nil {
			s.replaceReplica(source, destination)
			if source.MayReturn {
				s.evacuatedNode, s.substitute = source.Name, destination.Name
			}
			return
		}
	}
}

// cancelEvacuation ends a copy to a substitute or to another cell if the replica's node has returned, and is still a voter.
func (s *draftShard) cancelEvacuation(nodes []*draftNode) {
	copyIndex := slices.IndexFunc(s.target, func(node *draftNode) bool {
		return (node.cellID != s.cellID || node.Name == s.substitute) && !s.hasVoter(node)
	})
	if copyIndex < 0 {
		return
	}
	for _, node := range nodes {
		if node.cellID == s.cellID && s.canBeLedBy(node) && !slices.Contains(s.target, node) {
			s.replaceReplica(s.target[copyIndex], node)
			return
		}
	}
}

// returnReplica undoes a completed evacuation if its node is available in cell, and reports whether it did.
func (s *draftShard) returnReplica(cell *draftCell) bool {
	source, destination := findNode(s.target, s.substitute), findNode(cell.nodes, s.evacuatedNode)
	if source == nil || destination == nil || !destination.isAvailable() || slices.Contains(s.target, destination) {
		return false
	}
	keepsZones := s.countZonePeers(destination, source) <= s.countZonePeers(source, source)
	if !keepsZones || destination.incomingCount >= maxMovingShardCount || !s.canMoveReplica(source) {
		return false
	}
	s.replaceReplica(source, destination)
	return true
}

// findNode returns nil if nodes lacks name.
func findNode(nodes []*draftNode, name string) *draftNode {
	if index := slices.IndexFunc(nodes, func(node *draftNode) bool { return node.Name == name }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// improveReplicas makes the one move that most improves zone diversity, or else brings a shard closest to its cell,
// or else most improves the balance of replicas. It returns the moved shard, or nil.
func (c *draftCell) improveReplicas(isMovable func(*draftShard) bool) *draftShard {
	var best struct {
		zoneGain, cellGain, loadGain int
		shard                        *draftShard
		source, destination          *draftNode
	}
	for _, shard := range c.shards {
		if !isMovable(shard) {
			continue
		}
		// Followers win ties, because a leader's move empties caches.
		for _, source := range slices.Backward(shard.target) {
			destination := shard.selectDestination(c.nodes, source)
			if destination == nil || destination.incomingCount >= maxMovingShardCount || !shard.canMoveReplica(source) {
				continue
			}
			zoneGain, cellGain := shard.countZonePeers(source, source)-shard.countZonePeers(destination, source), 0
			if source.cellID != c.id {
				cellGain = 1 + shard.countReplicasIn(c.id)
				if shard.countZonePeers(destination, source) < c.maxZoneReplicaCount {
					zoneGain = max(0, zoneGain)
				}
			}
			loadGain := (source.replicaCount - destination.replicaCount - 1) * shard.getWeight()
			if cellGain > 0 && shard.findLeaderInCell() == nil { // destination becomes the leader.
				loadGain = -destination.leaderCount - 1
				if destination.IsSlow {
					loadGain -= len(c.shards)
				}
			}
			order := cmp.Or(zoneGain-best.zoneGain, cellGain-best.cellGain, loadGain-best.loadGain)
			if order > 0 || (order == 0 && best.shard != nil && best.source == best.shard.target[0]) {
				best.zoneGain, best.cellGain, best.loadGain = zoneGain, cellGain, loadGain
				best.shard, best.source, best.destination = shard, source, destination
			}
		}
	}
	if best.shard != nil {
		if best.shard.findLeaderInCell() == nil {
			best.destination.leaderCount++
		}
		best.shard.replaceReplica(best.source, best.destination)
	}
	return best.shard
}

func (c *draftCell) placeInitialReplicas(replicationFactor int) {
	for _, shard := range c.shards {
		for range replicationFactor {
			shard.appendReplica(shard.selectDestination(c.nodes, nil))
		}
	}
	for c.improveReplicas(func(*draftShard) bool { return true }) != nil {
	}
	for _, shard := range c.shards {
		for _, node := range shard.target {
			shard.Voters = append(shard.Voters, node.Name)
		}
	}
}
