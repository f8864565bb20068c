package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

const planInterval = 500 * time.Millisecond

// modelCluster executes each layout before the next plan.
type modelCluster struct {
	testing.TB
	planner   Planner
	layout    Layout
	observed  Observation
	zoneCount int
	// updateObservation, if not nil, sets rates and delays before each plan.
	updateObservation func()
	// The counts cover all plans.
	replicaMoveCount, handoverCount int
}

func newModelCluster(t testing.TB, nodeCount, zoneCount, shardCount, replicationFactor, cellSize int) *modelCluster {
	c := &modelCluster{TB: t, zoneCount: zoneCount, observed: Observation{CellSize: cellSize, Shards: make([]ShardObservation, shardCount+1)}}
	c.layout = ComputeInitialLayout(c.addNodes(nodeCount), shardCount, replicationFactor, cellSize)
	return c
}

func (c *modelCluster) addNodes(nodeCount int) (nodes []Node) {
	for range nodeCount {
		index := len(c.observed.Nodes)
		node := Node{Name: fmt.Sprintf("log-%04d", index), Role: RoleLog}
		if c.zoneCount > 0 {
			node.Zone = fmt.Sprint("zone-", index%c.zoneCount)
		}
		nodes, c.observed.Nodes = append(nodes, node), append(c.observed.Nodes, NodeObservation{Node: node, IsActive: true, IsLive: true})
	}
	return nodes
}

// runPlans returns whether the layout changed.
func (c *modelCluster) runPlans(duration time.Duration) (hasChanged bool) {
	for range duration / planInterval {
		isDown, isStopping := map[string]bool{}, map[string]bool{}
		for _, node := range c.observed.Nodes {
			isDown[node.Name], isStopping[node.Name] = !node.IsLive, node.IsStopping
		}
		for id, target := range c.layout.Targets {
			c.observed.Shards[id].Leader, c.observed.Shards[id].Voters = target[0], target
			if isDown[target[0]] && len(target) > 1 {
				c.observed.Shards[id].Leader = target[1]
			}
		}
		if c.observed.Time += statemachine.Time(planInterval); c.updateObservation != nil {
			c.updateObservation()
		}
		next := c.planner.PlanLayout(&c.layout, &c.observed)
		for id, target := range next.Targets {
			previous := c.layout.Targets[id]
			if len(slices.Compact(slices.Sorted(slices.Values(target)))) != len(previous) {
				c.Fatalf("shard=%d has target=%v after %v", id, target, previous)
			}
			c.replicaMoveCount += countMatches(target, func(name string) bool { return !slices.Contains(previous, name) })
			if target[0] != previous[0] {
				c.handoverCount++
				isUrgent := next.Backoffs[previous[0]].Level+next.Backoffs[target[0]].Level > 0 || isStopping[previous[0]]
				if len(previous) > 1 && target[0] != previous[1] && !isUrgent && !isDown[previous[1]] {
					c.Fatalf("shard=%d moved from %v to a leader that was not its standby: %v", id, previous, target)
				}
			}
		}
		hasChanged = hasChanged || !next.IsEqual(&c.layout)
		c.layout = next
	}
	return hasChanged
}

func (c *modelCluster) runUntilStable() {
	c.Helper()
	for range 30 {
		if !c.runPlans(minLeadershipPeriod + planInterval) {
			return
		}
	}
	c.Fatalf("planning does not converge: layout=%+v", c.layout)
}

func (c *modelCluster) countLeaders(nodeIndex int) int {
	return countMatches(c.layout.Targets[1:], func(target []string) bool { return target[0] == c.observed.Nodes[nodeIndex].Name })
}

func (c *modelCluster) sumRates(nodeIndex int) (rate float64) {
	for id, shard := range c.observed.Shards {
		if shard.Leader == c.observed.Nodes[nodeIndex].Name {
			rate += c.planner.shardHistories[id].smoothedRate
		}
	}
	return rate
}

func (c *modelCluster) countCells() int {
	return len(slices.Compact(slices.Sorted(maps.Values(c.layout.NodeCells))))
}

// checkReplicas requires that every shard lies on active nodes of its cell, with at most maxZoneReplicaCount in one zone.
func (c *modelCluster) checkReplicas(maxZoneReplicaCount int) {
	c.Helper()
	for _, shard := range newDraft(&c.layout, &c.observed, make([]shardHistory, len(c.layout.Targets))).shards {
		for _, node := range shard.target {
			if !node.IsActive || node.cellID != shard.cellID || countInZone(shard.target, node.zone) > maxZoneReplicaCount {
				c.Fatalf("shard=%d of cell=%d has target=%v with node=%+v", shard.id, shard.cellID, c.layout.Targets[shard.id], *node)
			}
		}
	}
}

func (c *modelCluster) checkLeaderSpread(maxDifference int) {
	c.Helper()
	var counts []int
	for index, node := range c.observed.Nodes {
		if node.IsActive {
			counts = append(counts, c.countLeaders(index))
		}
	}
	if slices.Max(counts)-slices.Min(counts) > maxDifference {
		c.Fatalf("leader counts=%v differ by more than %d", counts, maxDifference)
	}
}
