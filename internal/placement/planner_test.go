package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestInitialLayoutIsBalancedAndStable(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, shardCount, replicationFactor, cellSize, expectedCellCount, maxZoneReplicaCount int }{
		{1, 0, 10, 1, 0, 1, 1}, {2, 0, 3, 1, 0, 2, 1}, {3, 3, 30, 3, 0, 1, 1}, {4, 3, 4, 3, 0, 1, 1}, {5, 0, 50, 3, 0, 1, 1},
		{6, 2, 60, 3, 0, 2, 2}, {6, 1, 6, 3, 0, 2, 3}, {10, 3, 100, 5, 0, 2, 2}, {18, 3, 180, 3, 6, 3, 1}, {20, 3, 200, 3, 5, 4, 1},
		{61, 3, 488, 3, 0, 20, 1}, {1000, 3, 1024, 3, 0, 333, 1}, {1000, 0, 1024, 3, 6, 166, 1},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newModelCluster(t, test.nodeCount, test.zoneCount, test.shardCount, test.replicationFactor, test.cellSize)
			c.checkReplicas(test.maxZoneReplicaCount)
			c.checkLeaderSpread(1)
			if hasChanged := c.runPlans(time.Second); hasChanged || c.countCells() != test.expectedCellCount {
				t.Errorf("has_changed=%t, cell_count=%d", hasChanged, c.countCells())
			}
		})
	}
}

func TestLargerCellUsesAllLinksBetweenZones(t *testing.T) {
	links := map[[2]string]bool{}
	for _, target := range newModelCluster(t, 6, 3, 60, 3, 6).layout.Targets {
		for _, follower := range target[1:] {
			links[[2]string{target[0], follower}] = true
		}
	}
	if len(links) != 6*4 {
		t.Errorf("link_count=%d, expected 24", len(links))
	}
}

func TestAddingAndDrainingACellMovesOnlyItsShare(t *testing.T) {
	c := newModelCluster(t, 6, 3, 60, 3, 0)
	c.addNodes(3)
	c.runUntilStable()
	c.checkReplicas(1)
	c.checkLeaderSpread(1)
	if c.countCells() != 3 || c.replicaMoveCount != 20*3 || c.handoverCount > 30 {
		t.Errorf("cell_count=%d, replica_move_count=%d, handover_count=%d", c.countCells(), c.replicaMoveCount, c.handoverCount)
	}
	for index := 3; index < 6; index++ {
		c.observed.Nodes[index].IsActive = false
	}
	c.runUntilStable()
	c.checkReplicas(1)
	c.checkLeaderSpread(0)
	if c.countCells() != 2 || c.replicaMoveCount != 2*20*3 {
		t.Errorf("cell_count=%d, replica_move_count=%d", c.countCells(), c.replicaMoveCount)
	}
}

func TestClusterGrowsTenfold(t *testing.T) {
	c := newModelCluster(t, 3, 3, 30, 3, 0)
	for range 27 {
		c.addNodes(1)
		c.runPlans(time.Second)
	}
	c.runUntilStable()
	c.checkReplicas(1)
	c.checkLeaderSpread(0)
}

func TestReplacementInheritsOnlyTheDeadNodesReplicas(t *testing.T) {
	for nodeCount, shardCount := range map[int]int{18: 180, 999: 999} {
		c := newModelCluster(t, nodeCount, 3, shardCount, 3, 0)
		c.observed.Nodes[9].IsLive = false
		c.addNodes(1)
		c.runPlans(2 * warmUpPeriod)
		c.observed.Nodes[9].IsActive = false
		c.runUntilStable()
		c.checkReplicas(1)
		c.checkLeaderSpread(0)
		if expectedCount := 3 * shardCount / nodeCount; c.replicaMoveCount != expectedCount {
			t.Errorf("replica_move_count=%d, expected %d", c.replicaMoveCount, expectedCount)
		}
	}
}

func TestCellThatLosesANodeMergesWithFewMoves(t *testing.T) {
	c := newModelCluster(t, 18, 3, 180, 3, 0)
	c.observed.Nodes[4].IsActive, c.observed.Nodes[4].IsLive = false, false
	c.runUntilStable()
	c.checkReplicas(1)
	c.checkLeaderSpread(1)
	if c.replicaMoveCount > 2*30 {
		t.Errorf("replica_move_count=%d, expected at most twice the 30 replicas of the node", c.replicaMoveCount)
	}
}

func TestLayoutWithoutCellsIsUpgraded(t *testing.T) {
	c := newModelCluster(t, 7, 0, 14, 3, 0)
	c.layout = Layout{Targets: c.layout.Targets}
	for id := range c.layout.Targets {
		for index, step := range []int{0, 1, 3} {
			c.layout.Targets[id][index] = c.observed.Nodes[(id+step)%7].Name
		}
	}
	c.runUntilStable()
	c.checkReplicas(1)
	c.checkLeaderSpread(0)
}

func TestRandomMembershipChangesConverge(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			replicationFactor := []int{1, 3, 3, 5}[random.IntN(4)]
			c := newModelCluster(t, 5+random.IntN(8), random.IntN(6), 1+random.IntN(30), replicationFactor, random.IntN(7))
			listActiveNodes := func() []NodeObservation {
				return slices.DeleteFunc(slices.Clone(c.observed.Nodes), func(node NodeObservation) bool { return !node.IsActive })
			}
			for range 12 {
				if node := &c.observed.Nodes[random.IntN(len(c.observed.Nodes))]; random.IntN(3) == 0 {
					c.addNodes(1)
				} else if !node.IsActive || len(listActiveNodes()) > replicationFactor {
					node.IsActive = !node.IsActive
					node.IsLive = node.IsActive || random.IntN(2) == 0
				}
				c.runPlans(time.Duration(random.IntN(10)) * planInterval)
			}
			c.runUntilStable()
			// A single cell shows the best possible spread over zones.
			var active []Node
			zones := map[string]string{}
			for _, node := range listActiveNodes() {
				active, zones[node.Name] = append(active, node.Node), node.Zone
			}
			best, maxZoneReplicaCount := ComputeInitialLayout(active, 1, replicationFactor, len(active)).Targets[1], 1
			for _, name := range best {
				maxZoneReplicaCount = max(maxZoneReplicaCount, countMatches(best, func(other string) bool { return zones[name] != "" && zones[other] == zones[name] }))
			}
			c.checkReplicas(maxZoneReplicaCount)
		})
	}
}

func TestStoppedNodeKeepsItsReplicasAndBecomesTheStandby(t *testing.T) {
	c := newModelCluster(t, 6, 3, 60, 3, 6)
	initialTargets, name := c.layout.Targets, c.observed.Nodes[2].Name
	c.observed.Nodes[2].IsLive = false
	c.runPlans(time.Minute)
	for id, target := range c.layout.Targets {
		if initialTargets[id][0] == name && target[1] != name {
			t.Errorf("shard=%d has target=%v, expected node=%s as its standby", id, target, name)
		}
	}
	if c.replicaMoveCount > 0 {
		t.Errorf("replica_move_count=%d, expected 0", c.replicaMoveCount)
	}
}

func BenchmarkPlanLayout(b *testing.B) {
	for _, nodeCount := range []int{18, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			c := newModelCluster(b, nodeCount, 3, min(10*nodeCount, 1024), 3, 0)
			for b.Loop() {
				c.runPlans(planInterval)
			}
		})
	}
}
