package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

func (c *modelCluster) requireLeaderCounts(expectedCounts ...int) {
	c.Helper()
	if counts := c.listLeaderCounts(); !slices.Equal(counts, expectedCounts) {
		c.Errorf("leader_counts=%v, expected %v", counts, expectedCounts)
	}
}

func (c *modelCluster) reportLag(nodeIndex int, isLagging bool) {
	for id := range c.observed.Shards {
		if c.observed.Shards[id].LaggingVoters = nil; isLagging {
			c.observed.Shards[id].LaggingVoters = []string{c.observed.Nodes[nodeIndex].Name}
		}
	}
}

func TestReturningNodeLeadsOnlyOnceItHasCaughtUpAndIsReady(t *testing.T) {
	c := newStallingCluster(t, 3, 3, new([]int))
	node := &c.observed.Nodes[0]
	c.stopNode(0)
	c.runPlans(time.Minute)
	c.requireLeaderCounts(0, 15, 15)
	node.IsLive, node.Silence = true, 0
	c.reportLag(0, true)
	c.runPlans(time.Minute)
	c.requireLeaderCounts(0, 15, 15)
	c.reportLag(0, false)
	node.IsStarting = true
	c.runPlans(time.Minute)
	c.requireLeaderCounts(0, 15, 15)
	node.IsStarting = false
	c.runPlans(warmUpPeriod + time.Second)
	c.requireLeaderCounts(maxHandoverCount, 14, 14)
	c.runPlans(time.Minute)
	c.requireLeaderCounts(10, 10, 10)
}

func TestSlowSurvivorKeepsItsShardsWhileTheThirdNodeCatchesUp(t *testing.T) {
	var stalledIndexes []int
	c := newStallingCluster(t, 3, 3, &stalledIndexes)
	c.stopNode(0)
	c.runPlans(time.Minute)
	c.observed.Nodes[0].IsLive, c.observed.Nodes[0].Silence, stalledIndexes = true, 0, []int{1}
	c.reportLag(0, true)
	c.runPlans(time.Minute)
	c.requireLeaderCounts(0, 15, 15)
	c.reportLag(0, false)
	c.runPlans(time.Second)
	c.requireLeaderCounts(15, 0, 15)
}

func TestStoppingNodesShardsSpreadEvenlyInARollingRestart(t *testing.T) {
	c := newStallingCluster(t, 3, 3, new([]int))
	for index := range 3 {
		c.observed.Nodes[index].IsStopping = true
		c.runPlans(planInterval)
		if counts := c.listLeaderCounts(); counts[index] > 0 || slices.Max(counts) > 16 {
			t.Errorf("leader_counts=%v while node=%d stops, expected 0 for it and at most 16", counts, index)
		}
		c.observed.Nodes[index].IsStopping = false
		c.runPlans(10 * time.Second)
	}
}

func TestElectedLeaderStaysPreferred(t *testing.T) {
	c := newStallingCluster(t, 3, 3, new([]int))
	previous := c.layout.Targets[1]
	c.observed.Shards[1].Leader = previous[2]
	if target := c.planner.PlanLayout(&c.layout, &c.observed).Targets[1]; target[0] != previous[2] || target[1] != previous[0] {
		t.Errorf("target=%v after node=%s won an election in %v, expected that node and then the previous leader", target, previous[2], previous)
	}
}

func TestNodeThatLosesElectionsRepeatedlyWaitsLongerForItsShards(t *testing.T) {
	c := newStallingCluster(t, 3, 3, new([]int))
	for _, expectedDelay := range []time.Duration{0, minReturnDelay, maxReturnDelay, maxReturnDelay} {
		c.observed.Nodes[0].IsLive = false
		c.runPlans(planInterval)
		c.observed.Nodes[0].IsLive = true
		c.runPlans(expectedDelay)
		c.requireLeaderCounts(0, 15, 15)
		c.runPlans(time.Minute)
		c.requireLeaderCounts(10, 10, 10)
	}
}

func TestNewPlannerReturnsTheShardsThatANodeHasCached(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkReturnOfCachedShards(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func checkReturnOfCachedShards(t *testing.T, random *rand.Rand) {
	rateFactors := make([]float64, 31)
	for id := range rateFactors {
		rateFactors[id] = math.Exp(0.5 * random.NormFloat64())
	}
	c := newLoadedCell(t, 3, func(c *modelCluster) {
		for id, shard := range c.observed.Shards[1:] {
			*shard.RequestRate *= rateFactors[id]
		}
	})
	c.runPlans(time.Minute)
	initialTargets := c.layout.Targets
	for index := range c.observed.Nodes {
		node := &c.observed.Nodes[index]
		node.CachedCounts = map[statemachine.ShardID]int{}
		for id, target := range initialTargets {
			if target[0] == node.Name {
				node.CachedCounts[statemachine.ShardID(id)] = 1000
			}
		}
	}
	c.observed.Nodes[0].IsStopping = true
	c.runPlans(time.Second)
	c.planner, c.observed.Nodes[0].IsStopping = Planner{}, false
	if c.runPlans(planInterval); c.countLeaders(0) < 8 {
		t.Errorf("leader_counts=%v after one plan, expected at least 8 for the first node", c.listLeaderCounts())
	}
	c.runPlans(time.Minute)
	coldCount := 0
	for id, target := range c.layout.Targets {
		if target[0] != initialTargets[id][0] {
			coldCount++
		}
	}
	if coldCount > 1 {
		t.Errorf("cold_count=%d with leader_counts=%v, expected at most 1 shard whose leader has not cached it", coldCount, c.listLeaderCounts())
	}
}

func TestBriefFaultOfASecondNodeMovesNoShardToTheSlowOne(t *testing.T) {
	stalledIndexes := []int{0}
	c := newStallingCluster(t, 3, 3, &stalledIndexes)
	for id, target := range c.layout.Targets { // The elections of an earlier fault have left the last node with 20 shards.
		if name := c.observed.Nodes[2].Name; target[0] == c.observed.Nodes[0].Name {
			c.layout.Targets[id] = append([]string{name}, removeValue(target, name)...)
		}
	}
	stalledIndexes = []int{0, 1}
	c.runPlans(2 * time.Second)
	c.requireLeaderCounts(0, 10, 20)
	c.runPlans(time.Minute)
	if count := c.countLeaders(2); count > 15 {
		t.Errorf("the healthy node has leader_count=%d beside two lasting faults, expected at most 15", count)
	}
}

func TestSlowNodeLeadsHalfOfTheCellUntilARestartedNodeIsReady(t *testing.T) {
	c := newStallingCluster(t, 3, 3, &[]int{1})
	c.runPlans(10 * time.Second)
	c.requireLeaderCounts(15, 0, 15)
	c.observed.Nodes[0].IsStopping = true
	c.runPlans(10 * time.Second)
	c.observed.Nodes[0].IsStopping, c.observed.Nodes[0].IsStarting = false, true
	if c.runPlans(time.Minute); c.countLeaders(0) > 0 || c.countLeaders(2) > 16 {
		t.Errorf("leader_counts=%v, expected 0 for the starting node and at most 16 for the healthy one", c.listLeaderCounts())
	}
	c.observed.Nodes[0].IsStarting = false
	c.runPlans(time.Minute)
	c.requireLeaderCounts(15, 0, 15)
}
