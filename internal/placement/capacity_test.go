package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func (c *modelCluster) countRelievedNodes() int {
	return countMatches(c.observed.Nodes, func(node NodeObservation) bool { return c.layout.Backoffs[node.Name].Level > 0 })
}

func (c *modelCluster) stopNode(index int) {
	c.observed.Nodes[index].IsLive, c.observed.Nodes[index].Silence = false, 5*time.Second
}

// newStallingCluster returns a cluster in which the nodes at stalledIndexes have stalledDelay.
func newStallingCluster(t *testing.T, nodeCount, cellSize int, stalledIndexes *[]int) *modelCluster {
	return newLoadedCluster(t, nodeCount, cellSize, func(c *modelCluster) {
		for _, index := range *stalledIndexes {
			c.reportDelay(index, stalledDelay)
		}
	})
}

func TestRelievedNodeGetsItsLoadBackWhenAPeerFails(t *testing.T) {
	c := newStallingCluster(t, 3, 3, &[]int{0})
	c.runPlans(10 * time.Second)
	c.stopNode(1)
	if c.runPlans(20 * time.Second); c.sumRates(2) > 18*shardRate {
		t.Errorf("backoffs=%v, and the survivors have rates %.0f and %.0f", c.layout.Backoffs, c.sumRates(0), c.sumRates(2))
	}
}

func TestRecoveredNodeLosesItsBackoffWhileAPeerIsDown(t *testing.T) {
	stalledIndexes := []int{0}
	c := newStallingCluster(t, 3, 3, &stalledIndexes)
	c.runPlans(10 * time.Second)
	stalledIndexes = nil
	c.stopNode(1)
	if c.runPlans(20 * time.Second); c.countRelievedNodes() != 0 || c.sumRates(2) > 18*shardRate {
		t.Errorf("backoffs=%v, and the survivors have rates %.0f and %.0f", c.layout.Backoffs, c.sumRates(0), c.sumRates(2))
	}
}

func TestRelievedNodeStaysRelievedAfterALeaderChange(t *testing.T) {
	c := newStallingCluster(t, 3, 3, &[]int{0})
	c.runPlans(10 * time.Second)
	c.planner, c.observed.Nodes[1].IsLive = Planner{}, false
	if c.runPlans(time.Second); c.countRelievedNodes() != 1 {
		t.Errorf("backoffs=%v, expected one relieved node", c.layout.Backoffs)
	}
}

func TestRegroupedCellKeepsAMajorityFullyLoaded(t *testing.T) {
	c := newStallingCluster(t, 6, 6, &[]int{0, 1})
	if c.runPlans(10 * time.Second); c.countRelievedNodes() != 2 {
		t.Fatalf("backoffs=%v in a cell of six, expected two relieved nodes", c.layout.Backoffs)
	}
	for index := 3; index < 6; index++ {
		c.observed.Nodes[index].IsActive = false
	}
	for planIndex := range 2 * time.Minute / planInterval {
		if c.runPlans(planInterval); c.countLeaders(2) > 30 {
			t.Fatalf("the healthy node has leader_count=%d in plan=%d, expected at most half of the 60 shards", c.countLeaders(2), planIndex)
		}
		if c.countLeaders(0)+c.countLeaders(1) == 0 {
			t.Fatalf("two nodes of a cell of three are relieved in plan=%d, expected at most one", planIndex)
		}
	}
}

func TestSurvivorsOfADissolvedCellDoNotOverloadOneNode(t *testing.T) {
	var stalledIndexes []int
	c := newStallingCluster(t, 9, 3, &stalledIndexes)
	c.stopNode(4)
	c.observed.Nodes[4].IsActive, stalledIndexes = false, []int{3, 5}
	for range time.Minute / planInterval {
		c.runPlans(planInterval)
		var leaderCounts []int
		for index := range c.observed.Nodes {
			leaderCounts = append(leaderCounts, c.countLeaders(index))
		}
		if slices.Max(leaderCounts) > 20 {
			t.Fatalf("leader_counts=%v, expected at most twice the initial 10", leaderCounts)
		}
	}
	if c.countRelievedNodes() != 2 {
		t.Errorf("backoffs=%v, expected both survivors to shed some load", c.layout.Backoffs)
	}
}

func TestSlowNodeStaysRelievedWhenANodeWithoutACommonShardFails(t *testing.T) {
	c := newStallingCluster(t, 4, 3, &[]int{0})
	c.runPlans(10 * time.Second)
	c.stopNode(3)
	if c.runPlans(30 * time.Second); c.layout.Backoffs[c.observed.Nodes[0].Name].Level != noLoadLevel || c.countLeaders(0) != 0 {
		t.Errorf("backoffs=%v leader_count=%d, expected node=0 to have no load", c.layout.Backoffs, c.countLeaders(0))
	}
}

// setCPUUsages gives a node with an even share of the requests evenUsage, of which replication takes 3/7.
func (c *modelCluster) setCPUUsages(evenUsage float64) {
	for index := range c.observed.Nodes {
		c.observed.Nodes[index].CPUUsage = evenUsage * (3 + 4*c.sumRates(index)/(10*shardRate)) / 7
	}
}

func TestSlowNodeKeepsTheShardsThatNoOtherCanCarry(t *testing.T) {
	for evenUsage, expectedCounts := range map[float64][2]int{0.6: {0, 0}, 0.75: {4, 8}, 0.85: {10, 10}} {
		t.Run(fmt.Sprint("cpu_usage=", evenUsage), func(t *testing.T) {
			delay := healthyDelay
			c := newLoadedCell(t, 3, func(c *modelCluster) {
				c.setCPUUsages(evenUsage)
				c.reportDelay(0, delay)
			})
			c.runPlans(time.Minute)
			delay = stalledDelay
			c.runPlans(10 * time.Minute)
			count := c.countLeaders(0)
			if count < expectedCounts[0] || count > expectedCounts[1] || c.handoverCount > 11-count {
				t.Errorf("leader_count=%d handover_count=%d, expected %v shards and no other handover",
					count, c.handoverCount, expectedCounts)
			}
		})
	}
}

// In a closed-loop data load, the rates and delays of saturated nodes vary widely.
func TestEvenSaturationMovesNothing(t *testing.T) {
	for _, cellSize := range []int{3, 9} {
		t.Run(fmt.Sprint("cell_size=", cellSize), func(t *testing.T) {
			random, rateFactors := rand.New(rand.NewPCG(3, 4)), map[string]float64{}
			c := newLoadedCluster(t, 9, cellSize, func(c *modelCluster) {
				for index := range c.observed.Nodes {
					node := &c.observed.Nodes[index]
					node.Delay = time.Duration(random.ExpFloat64() * float64(100*time.Millisecond))
					if random.IntN(20) == 0 {
						rateFactors[node.Name] = 3 * random.Float64()
					}
				}
				for _, shard := range c.observed.Shards[1:] {
					*shard.RequestRate *= 1 + rateFactors[shard.Leader]
				}
			})
			if c.runPlans(10 * time.Minute); c.handoverCount+c.replicaMoveCount > 0 {
				t.Errorf("handover_count=%d replica_move_count=%d, expected 0", c.handoverCount, c.replicaMoveCount)
			}
		})
	}
}

// A new standby downloads its shard, so an episode must leave each shard with the two nodes that have cached it.
func TestSlowEpisodeChangesNoPairOfLeaderAndStandby(t *testing.T) {
	stalledIndexes := []int{0}
	c := newStallingCluster(t, 3, 3, &stalledIndexes)
	initialTargets := c.layout.Targets
	requireInitialPairs := func() {
		t.Helper()
		for id, target := range c.layout.Targets[1:] {
			if target[2] != initialTargets[id+1][2] {
				t.Errorf("shard=%d has target=%v after %v", id+1, target, initialTargets[id+1])
			}
		}
	}
	c.runPlans(time.Minute)
	requireInitialPairs()
	stalledIndexes = nil
	c.runPlans(2 * time.Minute)
	requireInitialPairs()
	c.checkLeaderSpread(1)
}
