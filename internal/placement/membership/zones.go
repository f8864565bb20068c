package membership

import (
	"fmt"
	"maps"
	"slices"
)

// countByZone counts the log nodes that satisfy isCounted. A node without a zone is its own zone.
func (s *Status) countByZone(isCounted func(NodeStatus) bool) map[string]int {
	counts := map[string]int{}
	for _, node := range s.Nodes {
		switch {
		case node.Role != RoleLog || !isCounted(node):
		case node.Zone == "":
			counts["node "+node.Name]++
		default:
			counts[node.Zone]++
		}
	}
	return counts
}

// canSurviveZoneLoss reports whether the log nodes in one of states, other than excludedName, can hold a shard with only
// a minority of its replicas in each zone.
func (s *Status) canSurviveZoneLoss(excludedName string, states []NodeState) bool {
	usableCount := 0
	for _, nodeCount := range s.countByZone(func(node NodeStatus) bool { return slices.Contains(states, node.State) && node.Name != excludedName }) {
		usableCount += min(nodeCount, (s.ReplicationFactor-1)/2)
	}
	return usableCount >= s.ReplicationFactor
}

// CheckZonesAfterDrain returns an error if the shards survive the loss of any zone only with the named log node,
// now or once the dead nodes have returned.
// A stopped node counts until it is dead, because it keeps its replicas, and a drain also prevents their return.
func (s *Status) CheckZonesAfterDrain(name string) error {
	index := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.Role == RoleLog && node.Name == name })
	activeCount := len(slices.DeleteFunc(slices.Clone(s.Nodes), func(node NodeStatus) bool { return node.Role != RoleLog || node.State != StateActive }))
	isNeededAmong := func(states ...NodeState) bool {
		return s.canSurviveZoneLoss("", states) && !s.canSurviveZoneLoss(name, states)
	}
	// DrainNode itself refuses to leave too few nodes.
	if index < 0 || s.Nodes[index].State != StateActive || activeCount <= s.ReplicationFactor ||
		!isNeededAmong(StateActive) && !isNeededAmong(StateActive, StateDead) {
		return nil
	}
	return fmt.Errorf("draining node=%q would let the loss of one zone stop the shards; add a log node in zone=%q or in a new one first",
		name, s.Nodes[index].Zone)
}

// DescribeZoneMajorities names the zones whose loss would stop a shard after the current moves. It returns "" if there
// are none, and for a cluster in one zone or without redundancy.
func (s *Status) DescribeZoneMajorities() string {
	const minRedundantReplicaCount = 3
	if s.ReplicationFactor < minRedundantReplicaCount || len(s.countByZone(func(NodeStatus) bool { return true })) < 2 {
		return ""
	}
	shardCount, zones := 0, map[string]bool{}
	for _, shard := range s.Shards {
		for zone, replicaCount := range s.countByZone(func(node NodeStatus) bool { return slices.Contains(shard.Target, node.Name) }) {
			if replicaCount > s.ReplicationFactor/2 {
				shardCount, zones[zone] = shardCount+1, true
			}
		}
	}
	if shardCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d shards have a majority of their replicas in one of zones=%v, whose loss would stop them. Add a log node in another zone.",
		shardCount, len(s.Shards), slices.Sorted(maps.Keys(zones)))
}
