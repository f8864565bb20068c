package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (c *modelCluster) setDead(index int, isDead bool) {
	node := &c.observed.Nodes[index]
	node.IsActive, node.IsLive, node.IsDead, node.MayReturn, node.Silence = !isDead, !isDead, isDead, isDead, 0
	if isDead {
		node.Silence = 15 * time.Second
	}
}

func (c *modelCluster) listLeaderCounts() (counts []int) {
	for index := range c.observed.Nodes {
		counts = append(counts, c.countLeaders(index))
	}
	return counts
}

func TestSubstitutesLeadTheShardsOfADeadNodeUntilItReturns(t *testing.T) {
	c := newStallingCluster(t, 27, 3, new([]int))
	c.setDead(0, true)
	if c.runPlans(5 * time.Second); slices.Max(c.listLeaderCounts()) > 12 {
		t.Errorf("leader_counts=%v, expected at most 12", c.listLeaderCounts())
	}
	if c.runPlans(2 * time.Minute); c.handoverCount > 20 {
		t.Errorf("handover_count=%d, expected at most two for each of the dead node's 10 shards", c.handoverCount)
	}
	c.setDead(0, false)
	c.runPlans(2 * time.Minute)
	c.checkReplicas(1)
	c.checkLeaderSpread(3)
}

func TestSlowSurvivorPassesItsShardsToTheSubstitutes(t *testing.T) {
	var stalledIndexes []int
	c := newStallingCluster(t, 27, 3, &stalledIndexes)
	c.setDead(0, true)
	c.runPlans(30 * time.Second)
	stalledIndexes = []int{1}
	if c.runPlans(planInterval); c.countLeaders(1) > 0 || slices.Max(c.listLeaderCounts()) > 15 {
		t.Errorf("leader_counts=%v, expected 0 for node=1 and at most 15", c.listLeaderCounts())
	}
}

func TestSubstitutesInheritTheShardsOfASecondFailedNode(t *testing.T) {
	c := newStallingCluster(t, 27, 3, new([]int))
	c.setDead(0, true)
	c.runPlans(30 * time.Second)
	c.stopNode(1)
	if c.runPlans(planInterval); c.sumRates(2) > 15*shardRate {
		t.Errorf("the last node of the cell has rate=%.0f, expected at most %d", c.sumRates(2), 15*shardRate)
	}
}

func TestSlowNodeIsASubstituteOnlyIfTheOthersAreTooFew(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{27: 30, 9: 36} {
		t.Run(fmt.Sprint("node_count=", nodeCount), func(t *testing.T) {
			c := newStallingCluster(t, nodeCount, 3, &[]int{3})
			c.setDead(0, true)
			c.runPlans(5 * time.Second)
			hasReplica := func(target []string) bool { return slices.Contains(target, c.observed.Nodes[3].Name) }
			if count := countMatches(c.layout.Targets[1:], hasReplica); count != expectedCount {
				t.Errorf("the slow node has replica_count=%d, expected %d", count, expectedCount)
			}
		})
	}
}
