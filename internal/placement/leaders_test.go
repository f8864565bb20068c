package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	shardRate    = 550
	healthyDelay = 4 * time.Millisecond
	stalledDelay = 30 * time.Millisecond
)

// newLoadedCell returns one cell whose rates vary by 30% from plan to plan. adjustObservation may override rates and delays.
func newLoadedCell(t *testing.T, nodeCount int, adjustObservation func(c *modelCluster)) *modelCluster {
	return newLoadedCluster(t, nodeCount, nodeCount, adjustObservation)
}

func newLoadedCluster(t *testing.T, nodeCount, cellSize int, adjustObservation func(c *modelCluster)) *modelCluster {
	t.Parallel()
	c, random := newModelCluster(t, nodeCount, 3, 10*nodeCount, 3, cellSize), rand.New(rand.NewPCG(1, 2))
	setRates := func() {
		for id := 1; id < len(c.observed.Shards); id++ {
			c.observed.Shards[id].RequestRate = new(shardRate * (0.7 + 0.6*random.Float64()))
		}
		for index := range c.observed.Nodes {
			c.observed.Nodes[index].Delay, c.observed.Nodes[index].IsSlow = healthyDelay, false
		}
	}
	if c.updateObservation = setRates; c.runPlans(5 * time.Minute) {
		t.Fatal("noise changed the layout")
	}
	c.updateObservation = func() {
		setRates()
		adjustObservation(c)
	}
	return c
}

// reportDelay also reports a fault, unless delay is healthyDelay.
func (c *modelCluster) reportDelay(nodeIndex int, delay time.Duration) {
	c.observed.Nodes[nodeIndex].Delay, c.observed.Nodes[nodeIndex].IsSlow = delay, delay > healthyDelay
}

func TestStallingNodeShedsItsLoadAndGetsItBack(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			delay := stalledDelay
			c := newLoadedCell(t, nodeCount, func(c *modelCluster) { c.reportDelay(0, delay) })
			stalled, initialTargets := c.observed.Nodes[0].Name, c.layout.Targets
			c.runPlans(planInterval)
			if slices.ContainsFunc(c.layout.Targets, func(target []string) bool { return target[0] == stalled }) {
				t.Fatalf("the node still leads %d data shards, or the system shard", c.countLeaders(0))
			}
			if c.runPlans(30 * time.Minute); c.countLeaders(0) > 0 || c.handoverCount > 10+nodeCount {
				t.Fatalf("the layout keeps changing while the node stalls: handover_count=%d", c.handoverCount)
			}
			delay = healthyDelay
			if c.runPlans(warmUpPeriod + time.Second); c.countLeaders(0) > maxHandoverCount {
				t.Errorf("leader_count=%d after one warm-up, expected at most %d", c.countLeaders(0), maxHandoverCount)
			}
			c.runPlans(116 * time.Second)
			c.checkLeaderSpread(3) // A handover must gain 20% of the mean, which is two shards.
			returnedCount := 0
			for id, target := range c.layout.Targets {
				if target[0] == stalled && slices.Contains(initialTargets[id][:2], stalled) {
					returnedCount++
				}
			}
			if c.countLeaders(0) < 8 || returnedCount < 7 {
				t.Errorf("the node leads %d shards, of which it has cached %d; expected at least 8 and 7", c.countLeaders(0), returnedCount)
			}
		})
	}
}

func TestBusiestNodeHandsOverOnce(t *testing.T) {
	var hotShards []int
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		for _, id := range hotShards {
			*c.observed.Shards[id].RequestRate *= 5
		}
		c.congestNodes(16 * shardRate)
	})
	for id, target := range c.layout.Targets {
		if id > 0 && len(hotShards) < 3 && target[0] == c.observed.Nodes[0].Name {
			hotShards = append(hotShards, id)
		}
	}
	initialTargets := c.layout.Targets
	c.runPlans(9 * time.Second)
	const meanRate = (30 + 3*4) * shardRate / 3
	if maxRate := max(c.sumRates(0), c.sumRates(1), c.sumRates(2)); maxRate > 1.3*meanRate {
		t.Errorf("the busiest node has rate=%.0f, and the mean is %d", maxRate, meanRate)
	}
	if c.runPlans(30 * time.Minute); c.handoverCount > 6 {
		t.Errorf("handover_count=%d, expected at most 6", c.handoverCount)
	}
	movedCount := 0
	for id, target := range c.layout.Targets {
		if target[0] != initialTargets[id][0] {
			movedCount++
		}
	}
	if c.handoverCount != movedCount {
		t.Errorf("handover_count=%d for %d shards, expected one each", c.handoverCount, movedCount)
	}
}

func TestBalancingMarginDependsOnTheDelay(t *testing.T) {
	// The first node's rates are multiplied by rateFactor. The margin is 20% of the mean rate, or 80% with healthyDelay.
	for _, test := range []struct {
		delay           time.Duration
		rateFactor      float64
		expectsHandover bool
	}{
		{saturatedDelay + time.Millisecond, 1.2, false}, {saturatedDelay + time.Millisecond, 1.6, true}, {healthyDelay, 2, false}, {healthyDelay, 3, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			var initialTargets [][]string
			c := newLoadedCell(t, 3, func(c *modelCluster) {
				c.observed.Nodes[0].Delay = test.delay
				for id, target := range initialTargets {
					if id > 0 && target[0] == c.observed.Nodes[0].Name {
						*c.observed.Shards[id].RequestRate *= test.rateFactor
					}
				}
			})
			initialTargets = c.layout.Targets
			if c.runPlans(9 * time.Second); (c.handoverCount > 0) != test.expectsHandover {
				t.Errorf("handover_count=%d", c.handoverCount)
			}
		})
	}
}

func TestOnlyNodeOfAZoneLeadsLess(t *testing.T) {
	c := newLoadedCell(t, 6, func(c *modelCluster) {
		c.observed.Nodes[3].IsActive, c.observed.Nodes[3].IsLive = false, false
		c.observed.Nodes[0].Delay = saturatedDelay + time.Millisecond
	})
	if c.runPlans(time.Minute); c.countLeaders(0) > 9 {
		t.Errorf("the node with all 60 replicas leads %d shards, and the mean is 12", c.countLeaders(0))
	}
}

func TestLoadReturnsWithinTwoMinutesAfterEachSeparateEpisode(t *testing.T) {
	var delay time.Duration
	c := newLoadedCell(t, 3, func(c *modelCluster) { c.reportDelay(0, delay) })
	for episodeIndex := range 3 {
		delay = stalledDelay
		c.runPlans(10 * time.Second)
		delay = healthyDelay
		if c.runPlans(2 * time.Minute); c.countLeaders(0) < 8 {
			t.Errorf("leader_count=%d after episode %d, expected 8 or more", c.countLeaders(0), episodeIndex)
		}
		c.runPlans(3 * time.Minute)
	}
}

func TestNodeOfASaturatedCellKeepsItsLoad(t *testing.T) {
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		c.observed.Nodes[0].Delay, c.observed.Nodes[1].Delay, c.observed.Nodes[2].Delay = 4*stalledDelay, stalledDelay, stalledDelay
	})
	if c.runPlans(time.Minute); len(c.layout.Backoffs)+c.handoverCount > 0 {
		t.Errorf("backoffs=%v handover_count=%d, expected none", c.layout.Backoffs, c.handoverCount)
	}
}

func TestShortStallsMoveNothing(t *testing.T) {
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if time.Duration(c.observed.Time)%(20*time.Second) < 2*time.Second {
			c.observed.Nodes[0].Delay = time.Second
		}
	})
	if c.runPlans(5 * time.Minute) {
		t.Error("the layout changed")
	}
}

func TestInheritedLoadIsNotPassedOn(t *testing.T) {
	var isHeldDown [3]bool
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		for index, node := range c.observed.Nodes {
			if node.Name == c.layout.Targets[1][0] {
				c.observed.Nodes[index].Delay, isHeldDown[index] = stalledDelay, true
			}
			c.observed.Nodes[index].IsSlow = isHeldDown[index]
		}
	})
	c.runPlans(10 * time.Second)
	handoverCount := c.handoverCount
	if c.runPlans(50 * time.Second); c.handoverCount != handoverCount {
		t.Errorf("handover_count grew from %d to %d", handoverCount, c.handoverCount)
	}
}

func TestRecoveredNodeRelievesANewlySlowOne(t *testing.T) {
	slowIndex := 0
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if slowIndex >= 0 {
			c.reportDelay(slowIndex, stalledDelay)
		}
	})
	c.runPlans(10 * time.Second)
	slowIndex = -1
	c.runPlans(30 * time.Second)
	slowIndex = 1
	if c.runPlans(6 * time.Second); c.countLeaders(1) != 0 || c.countLeaders(0) == 0 {
		t.Errorf("leader counts are %d, %d and %d", c.countLeaders(0), c.countLeaders(1), c.countLeaders(2))
	}
}

func TestBusyNodeKeepsItsShardsWithABulkLoad(t *testing.T) {
	var loadedShards []int
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		for _, id := range loadedShards {
			c.observed.Shards[id].HasBulkLoad, c.observed.Shards[id].RequestRate = true, new(5.0*shardRate)
		}
	})
	for id, target := range c.layout.Targets {
		if id > 0 && target[0] == c.observed.Nodes[0].Name {
			loadedShards = append(loadedShards, id)
		}
	}
	if c.runPlans(time.Minute); c.countLeaders(0) != len(loadedShards) {
		t.Errorf("the node leads %d shards, expected %d", c.countLeaders(0), len(loadedShards))
	}
}

func TestSlowNodeGetsNoShardForBalance(t *testing.T) {
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		c.observed.Nodes[0].Delay, c.observed.Nodes[1].Delay, c.observed.Nodes[2].Delay = stalledDelay, 4*stalledDelay, stalledDelay
		for id, shard := range c.observed.Shards {
			if id > 0 && shard.Leader == c.observed.Nodes[1].Name {
				*shard.RequestRate /= 10 // Its closed-loop clients wait.
			}
		}
	})
	if c.runPlans(5 * time.Minute); c.countLeaders(1) > 10 {
		t.Errorf("leader_count=%d, expected at most 10", c.countLeaders(1))
	}
}

func TestSlowNodeHandsOverDirectlyInsteadOfThroughAThirdNode(t *testing.T) {
	c := newModelCluster(t, 3, 3, 3, 3, 3)
	for id, target := range c.layout.Targets {
		if id > 0 && target[0] == c.observed.Nodes[0].Name {
			c.observed.Shards[id].RequestRate = new(50.0)
		}
	}
	c.runUntilStable()
	c.observed.Nodes[0].IsSlow = true
	if c.runPlans(20 * time.Second); c.countLeaders(0) != 0 || c.handoverCount != 1 {
		t.Errorf("the slow node has leader_count=%d after handover_count=%d, expected 0 and 1", c.countLeaders(0), c.handoverCount)
	}
}
