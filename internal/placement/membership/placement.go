package membership

import (
	"cmp"
	"slices"

	"github.com/nerola/logvec/internal/log/statemachine"
)

// maxBalancingMoves bounds the shards that are moving when a move for balance starts, because each
// move transfers a snapshot. Moves off dead and draining nodes are not limited.
const maxBalancingMoves = 2

// candidateNode is a log node with its load. The counts omit the system shard, whose load is negligible.
type candidateNode struct {
	Node
	isActive, isLive          bool
	replicaCount, leaderCount int
}

func (n *candidateNode) isAvailable() bool { return n.isActive && n.isLive }

// planner edits a copy of the targets. In order of priority it keeps replicas on active nodes, in
// distinct zones, and evenly spread. It is deterministic.
type planner struct {
	// nodes is sorted by name.
	nodes   []*candidateNode
	targets [][]*candidateNode
}

func newPlanner(candidates []candidateNode, targets [][]string) *planner {
	p := &planner{targets: make([][]*candidateNode, len(targets))}
	nodesByName := map[string]*candidateNode{}
	for _, candidate := range candidates {
		p.nodes = append(p.nodes, &candidate)
		nodesByName[candidate.Name] = &candidate
	}
	slices.SortFunc(p.nodes, func(left, right *candidateNode) int { return compareNames(left.Node, right.Node) })
	for shard, names := range targets {
		var target []*candidateNode
		for _, name := range names {
			target = append(target, nodesByName[name])
		}
		p.setTarget(shard, target)
	}
	return p
}

func getShardWeight(shard int) int {
	if statemachine.ShardID(shard) == statemachine.SystemShard {
		return 0
	}
	return 1
}

// setTarget replaces the target of shard and updates the counts.
func (p *planner) setTarget(shard int, target []*candidateNode) {
	addLoad := func(nodes []*candidateNode, weight int) {
		for index, node := range nodes {
			node.replicaCount += weight
			if index == 0 {
				node.leaderCount += weight
			}
		}
	}
	addLoad(p.targets[shard], -getShardWeight(shard))
	addLoad(target, getShardWeight(shard))
	p.targets[shard] = target
}

func (p *planner) replaceReplica(shard int, source, destination *candidateNode) {
	target := slices.Clone(p.targets[shard])
	target[slices.Index(target, source)] = destination
	p.setTarget(shard, target)
}

func (p *planner) setLeader(shard int, leader *candidateNode) {
	target := slices.Clone(p.targets[shard])
	index := slices.Index(target, leader)
	target[0], target[index] = leader, target[0]
	p.setTarget(shard, target)
}

func (p *planner) getTargetNames() [][]string {
	targets := make([][]string, len(p.targets))
	for shard, target := range p.targets {
		for _, node := range target {
			targets[shard] = append(targets[shard], node.Name)
		}
	}
	return targets
}

// countZonePeers returns the number of replicas of shard, other than excluded, in the zone of node. A
// node without a zone is its own failure domain.
func (p *planner) countZonePeers(shard int, node, excluded *candidateNode) int {
	peerCount := 0
	for _, replica := range p.targets[shard] {
		if replica != excluded && node.Zone != "" && replica.Zone == node.Zone {
			peerCount++
		}
	}
	return peerCount
}

// selectDestination returns the best node for a replica of shard that replaces source, or nil. source may be nil.
func (p *planner) selectDestination(shard int, source *candidateNode) *candidateNode {
	var best *candidateNode
	for _, node := range p.nodes {
		if !node.isAvailable() || slices.Contains(p.targets[shard], node) {
			continue
		}
		if best == nil || cmp.Or(p.countZonePeers(shard, node, source)-p.countZonePeers(shard, best, source), node.replicaCount-best.replicaCount) < 0 {
			best = node
		}
	}
	return best
}

// evacuateReplica moves one replica of shard off a dead or draining node, and reports whether it did.
func (p *planner) evacuateReplica(shard int) bool {
	for _, source := range p.targets[shard] {
		if source.isActive {
			continue
		}
		if destination := p.selectDestination(shard, source); destination != nil {
			p.replaceReplica(shard, source, destination)
			return true
		}
	}
	return false
}

// balanceReplica makes the one move among the converged shards that most improves zone diversity, or
// else replica balance. It returns the moved shard.
func (p *planner) balanceReplica(isConverged []bool) (int, bool) {
	var best struct {
		shard, zoneGain, loadGain int
		source, destination       *candidateNode
	}
	for shard, target := range p.targets {
		if !isConverged[shard] || slices.ContainsFunc(target, func(node *candidateNode) bool { return !node.isAvailable() }) {
			continue
		}
		for _, source := range target {
			destination := p.selectDestination(shard, source)
			if destination == nil {
				continue
			}
			zoneGain := p.countZonePeers(shard, source, source) - p.countZonePeers(shard, destination, source)
			loadGain := (source.replicaCount - destination.replicaCount - 1) * getShardWeight(shard)
			if cmp.Or(zoneGain-best.zoneGain, loadGain-best.loadGain) > 0 {
				best.shard, best.zoneGain, best.loadGain, best.source, best.destination = shard, zoneGain, loadGain, source, destination
			}
		}
	}
	if best.source != nil {
		p.replaceReplica(best.shard, best.source, best.destination)
	}
	return best.shard, best.source != nil
}

// balanceLeaders moves preferred leaders off inactive nodes, and then evens out their counts. An active
// node that is merely down keeps its preference, so that it leads the same shards after a restart.
func (p *planner) balanceLeaders() {
	for shard, target := range p.targets {
		if index := slices.IndexFunc(target, (*candidateNode).isAvailable); index > 0 && !target[0].isActive {
			p.setLeader(shard, target[index])
		}
	}
	for isImproved := true; isImproved; {
		isImproved = false
		for _, node := range p.nodes {
			if node.isAvailable() && p.shiftLeader(node, node.leaderCount-2, map[*candidateNode]bool{node: true}) {
				isImproved = true
			}
		}
	}
}

// shiftLeader takes one preferred leadership from source and adds one to a node that has at most
// maxLeaderCount, through a chain of shards if no such node shares a shard with source.
func (p *planner) shiftLeader(source *candidateNode, maxLeaderCount int, isVisited map[*candidateNode]bool) bool {
	for shard, target := range p.targets {
		if target[0] != source || getShardWeight(shard) == 0 {
			continue
		}
		for _, follower := range target[1:] {
			if isVisited[follower] || !follower.isAvailable() {
				continue
			}
			isVisited[follower] = true
			if follower.leaderCount <= maxLeaderCount || p.shiftLeader(follower, maxLeaderCount, isVisited) {
				p.setLeader(shard, follower)
				return true
			}
		}
	}
	return false
}

// improveTargets returns the next targets. isConverged tells for each shard whether its Raft configuration equals its target.
func improveTargets(candidates []candidateNode, targets [][]string, isConverged []bool) [][]string {
	p := newPlanner(candidates, targets)
	isConverged = slices.Clone(isConverged)
	movingCount := 0
	for shard := range targets {
		if p.evacuateReplica(shard) {
			isConverged[shard] = false
		}
		if !isConverged[shard] {
			movingCount++
		}
	}
	for ; movingCount < maxBalancingMoves; movingCount++ {
		shard, hasMoved := p.balanceReplica(isConverged)
		if !hasMoved {
			break
		}
		isConverged[shard] = false
	}
	p.balanceLeaders()
	return p.getTargetNames()
}

// ComputePlacement returns the first placement of a cluster that ApplyDefaults has returned. Founding
// nodes bootstrap their Raft groups from it independently, so the result must be equal on all of them.
func (c InitialCluster) ComputePlacement() *Placement {
	var candidates []candidateNode
	for _, node := range c.LogNodes {
		candidates = append(candidates, candidateNode{Node: node, isActive: true, isLive: true})
	}
	p := newPlanner(candidates, make([][]string, c.ShardCount+1))
	for shard := range p.targets {
		for range c.ReplicationFactor {
			p.setTarget(shard, append(slices.Clone(p.targets[shard]), p.selectDestination(shard, nil)))
		}
	}
	isConverged := slices.Repeat([]bool{true}, len(p.targets))
	for hasMoved := true; hasMoved; {
		_, hasMoved = p.balanceReplica(isConverged)
	}
	p.balanceLeaders()
	return &Placement{LogNodes: c.LogNodes, Targets: p.getTargetNames()}
}
