package placement

import (
	"slices"
	"testing"
	"time"
)

func (c *modelCluster) requireReplicasOf(expected Layout) {
	c.Helper()
	for id, target := range c.layout.Targets {
		if slices.ContainsFunc(target, func(name string) bool { return !slices.Contains(expected.Targets[id], name) }) {
			c.Fatalf("shard=%d has target=%v, expected the nodes %v", id, target, expected.Targets[id])
		}
	}
}

func TestWideCellSpreadsALossAndReturnsTheSameReplicas(t *testing.T) {
	for lostIndex := range 9 {
		c := newModelCluster(t, 9, 3, 90, 3, 9)
		initial := c.layout
		c.setRebooting(lostIndex, true)
		c.runPlans(time.Minute)
		for index := range c.observed.Nodes {
			if count := c.countLeaders(index); count > 13 {
				t.Errorf("lost_index=%d: node=%d has leader_count=%d, expected at most 13", lostIndex, index, count)
			}
		}
		evacuatedCount := c.replicaMoveCount
		c.setRebooting(lostIndex, false)
		if c.runPlans(planInterval); c.replicaMoveCount != evacuatedCount+maxMovingShardCount {
			t.Errorf("the node receives %d replicas at once, expected %d", c.replicaMoveCount-evacuatedCount, maxMovingShardCount)
		}
		c.runUntilStable()
		c.requireReplicasOf(initial)
	}
}

func TestReturnDuringAnEvacuationCancelsItsCopiesWithinTheCell(t *testing.T) {
	c := newModelCluster(t, 9, 3, 90, 3, 9)
	initial := c.layout
	c.updateObservation = func() {
		for id, target := range initial.Targets {
			c.observed.Shards[id].Voters = target
		}
	}
	for _, isRebooting := range []bool{true, false} {
		c.setRebooting(4, isRebooting)
		if !c.runPlans(planInterval) {
			t.Fatalf("is_rebooting=%t did not change the layout", isRebooting)
		}
	}
	c.requireReplicasOf(initial)
}
