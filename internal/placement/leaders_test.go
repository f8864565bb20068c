package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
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
			c.observed.Nodes[index].Delay, c.observed.Nodes[index].LateShare = healthyDelay, 0.005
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

func TestStallingNodeShedsItsLoadAndGetsItBack(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			delay := stalledDelay
			c := newLoadedCell(t, nodeCount, func(c *modelCluster) { c.observed.Nodes[0].Delay = delay })
			stalled, initialTargets := c.observed.Nodes[0].Name, c.layout.Targets
			c.runPlans(6 * time.Second)
			if slices.ContainsFunc(c.layout.Targets, func(target []string) bool { return target[0] == stalled }) {
				t.Fatalf("the node still leads %d data shards, or the system shard", c.countLeaders(0))
			}
			if c.runPlans(30 * time.Minute); c.countLeaders(0) > 0 || c.handoverCount > 10+nodeCount {
				t.Fatalf("the layout keeps changing while the node stalls: handover_count=%d", c.handoverCount)
			}
			delay = healthyDelay
			c.runPlans(time.Second)
			for _, expectedShare := range []float64{0.25, 0.5, 0.75, 1} {
				if c.runPlans(10 * time.Second); c.layout.Backoffs[stalled].GetLoadShare() != expectedShare {
					t.Errorf("backoff=%+v, expected load_share=%v", c.layout.Backoffs[stalled], expectedShare)
				}
			}
			c.runPlans(79 * time.Second)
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
		{SlowMargin + time.Millisecond, 1.2, false}, {SlowMargin + time.Millisecond, 1.6, true}, {healthyDelay, 2, false}, {healthyDelay, 3, true},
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

func TestNodeThatIsOftenLateShedsItsLoad(t *testing.T) {
	c := newLoadedCell(t, 3, func(c *modelCluster) { c.observed.Nodes[0].LateShare = 0.12 })
	if c.runPlans(30 * time.Second); c.countLeaders(0) > 0 {
		t.Errorf("leader_count=%d, expected 0", c.countLeaders(0))
	}
}

func TestOnlyNodeOfAZoneLeadsLess(t *testing.T) {
	c := newLoadedCell(t, 6, func(c *modelCluster) {
		c.observed.Nodes[3].IsActive, c.observed.Nodes[3].IsLive = false, false
		c.observed.Nodes[0].Delay = SlowMargin + time.Millisecond
	})
	if c.runPlans(time.Minute); c.countLeaders(0) > 9 {
		t.Errorf("the node with all 60 replicas leads %d shards, and the mean is 12", c.countLeaders(0))
	}
}

func TestLoadReturnsWithinTwoMinutesAfterEachSeparateEpisode(t *testing.T) {
	var delay time.Duration
	c := newLoadedCell(t, 3, func(c *modelCluster) { c.observed.Nodes[0].Delay = delay })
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
	if c.runPlans(time.Minute); len(c.layout.Backoffs) > 0 {
		t.Errorf("backoffs=%v, expected none", c.layout.Backoffs)
	}
}

func TestShortStallsMoveNothing(t *testing.T) {
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if time.Duration(c.observed.Time)%(20*time.Second) < 2*time.Second {
			c.observed.Nodes[0].Delay, c.observed.Nodes[0].LateShare = time.Second, 1
		}
	})
	if c.runPlans(5 * time.Minute) {
		t.Error("the layout changed")
	}
}

func TestNodeThatIsSlowOnlyUnderLoadBacksOffExponentially(t *testing.T) {
	slowPlanCount := 0
	var holdDowns []time.Duration
	var episodeDuration time.Duration
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if c.countLeaders(0) > 7 {
			c.observed.Nodes[0].Delay = stalledDelay
			slowPlanCount++
			if episodeDuration += planInterval; episodeDuration > 8*time.Second {
				t.Fatalf("episode_duration=%s, expected at most 8s", episodeDuration)
			}
		} else if episodeDuration > 0 {
			episodeDuration, holdDowns = 0, append(holdDowns, c.layout.Backoffs[c.observed.Nodes[0].Name].HoldDown)
		}
	})
	c.runPlans(time.Hour)
	if expected := []time.Duration{time.Minute, 4 * time.Minute, 16 * time.Minute, 64 * time.Minute}; !slices.Equal(holdDowns, expected) {
		t.Errorf("hold_downs=%v, expected %v", holdDowns, expected)
	}
	if slowDuration := time.Duration(slowPlanCount) * planInterval; slowDuration > 20*time.Second || c.countLeaders(0) < 5 {
		t.Errorf("the node was slow for %s and has leader_count=%d", slowDuration, c.countLeaders(0))
	}
}

func TestInheritedLoadIsNotPassedOn(t *testing.T) {
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		for index, node := range c.observed.Nodes {
			if node.Name == c.layout.Targets[1][0] {
				c.observed.Nodes[index].Delay = stalledDelay
			}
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
			c.observed.Nodes[slowIndex].Delay = stalledDelay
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

func TestNodeThatHasRelapsedRelievesNoOther(t *testing.T) {
	isSecondSlow := false
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if c.countLeaders(0) > 0 {
			c.observed.Nodes[0].Delay = stalledDelay
		}
		if isSecondSlow {
			c.observed.Nodes[1].Delay = stalledDelay
		}
	})
	c.runPlans(18 * time.Minute)
	isSecondSlow = true
	if c.runPlans(10 * time.Second); c.countLeaders(0) != 0 {
		t.Errorf("leader_count=%d after a relapse, expected 0", c.countLeaders(0))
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

// A closed-loop load saturates the nodes in turn.
func TestSaturatedNodesDoNotExchangeTheirHoldDowns(t *testing.T) {
	slowIndex := 0
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if slowIndex >= 0 && c.countLeaders(slowIndex) > 0 {
			c.observed.Nodes[slowIndex].Delay = 4 * stalledDelay
		}
	})
	c.runPlans(10 * time.Second)
	slowIndex = -1
	c.runPlans(100 * time.Second)
	slowIndex = 1
	c.runPlans(40 * time.Second)
	slowIndex = 0
	if c.runPlans(10 * time.Second); c.countLeaders(1) != 0 {
		t.Errorf("leader_count=%d before the end of the hold-down, expected 0", c.countLeaders(1))
	}
}

func TestHoldDownEndsWithTheWritesThatCausedIt(t *testing.T) {
	isLoading := true
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if c.observed.Nodes[1].WriteRate = 30 << 20; isLoading {
			if c.observed.Nodes[1].WriteRate = 150 << 20; c.countLeaders(0) > 0 {
				c.observed.Nodes[0].Delay = stalledDelay
			}
		}
	})
	if c.runPlans(18 * time.Minute); c.countLeaders(0) != 0 {
		t.Fatalf("leader_count=%d during the load, expected 0", c.countLeaders(0))
	}
	isLoading = false
	for level := maxBackoffLevel; level > 0 && c.observed.Time < statemachine.Time(25*time.Minute); {
		c.runPlans(recoveryPeriod)
		previousLevel := level
		if level = c.layout.Backoffs[c.observed.Nodes[0].Name].Level; level < previousLevel-1 {
			t.Errorf("level fell from %d to %d within one recovery period", previousLevel, level)
		}
	}
	if c.runPlans(70 * time.Second); c.countLeaders(0) < 8 || len(c.layout.Backoffs) > 0 {
		t.Errorf("leader_count=%d and backoffs=%v after the load, expected about 10 and none", c.countLeaders(0), c.layout.Backoffs)
	}
}

func TestRelapsedNodeGetsLoadBackWhenAnotherCollapses(t *testing.T) {
	hasCollapsed := false
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		if hasCollapsed && c.countLeaders(1) > 12 {
			c.observed.Nodes[1].Delay = 4 * time.Second
		} else if !hasCollapsed && c.countLeaders(0) > 0 {
			c.observed.Nodes[0].Delay = stalledDelay
		}
	})
	c.runPlans(10 * time.Minute)
	hasCollapsed = true
	if c.runPlans(time.Minute); c.countLeaders(0) < 8 || c.countLeaders(1) > 12 {
		t.Errorf("leader counts are %d, %d and %d", c.countLeaders(0), c.countLeaders(1), c.countLeaders(2))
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
	c.observed.Nodes[0].Delay = stalledDelay
	c.runPlans(slowConfirmationPeriod + planInterval)
	c.observed.Nodes[0].Delay = healthyDelay
	if c.runPlans(20 * time.Second); c.countLeaders(0) != 0 || c.handoverCount != 1 {
		t.Errorf("the slow node has leader_count=%d after handover_count=%d, expected 0 and 1", c.countLeaders(0), c.handoverCount)
	}
}
