package placement

import (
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
			c.observed.Nodes[index].Delay = stalledDelay
		}
	})
}

func TestRelievedNodeGetsItsLoadBackWhenAPeerFails(t *testing.T) {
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
	if c.runPlans(planInterval); c.countRelievedNodes() != 1 {
		t.Errorf("backoffs=%v in a cell of three, expected one relieved node", c.layout.Backoffs)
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
	if c.runPlans(30 * time.Second); c.layout.Backoffs[c.observed.Nodes[0].Name].Level != maxBackoffLevel || c.countLeaders(0) != 0 {
		t.Errorf("backoffs=%v leader_count=%d, expected node=0 to have no load", c.layout.Backoffs, c.countLeaders(0))
	}
}
