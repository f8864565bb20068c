package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (c *modelCluster) listShards(nodeIndex int) (ids []int) {
	for id, target := range c.layout.Targets {
		if slices.Contains(target, c.observed.Nodes[nodeIndex].Name) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestSuccessorInheritsExactlyTheReplicasInAnyCluster(t *testing.T) {
	for nodeCount := 3; nodeCount <= 9; nodeCount++ {
		for _, zoneCount := range []int{0, 2, 3} {
			t.Run(fmt.Sprintf("nodes=%d,zones=%d", nodeCount, zoneCount), func(t *testing.T) {
				for failedIndex := range nodeCount {
					c := newModelCluster(t, nodeCount, zoneCount, 3*nodeCount, 3, 0)
					expected := c.listShards(failedIndex)
					c.stopNode(failedIndex)
					c.addNodes(1)
					c.observed.Nodes[nodeCount].Zone = c.observed.Nodes[failedIndex].Zone
					c.runPlans(10 * time.Second)
					c.observed.Nodes[failedIndex].IsActive = false
					if c.runPlans(10 * time.Second); !slices.Equal(c.listShards(nodeCount), expected) || c.replicaMoveCount != len(expected) {
						t.Fatalf("the successor of node=%d has shards=%v after %d moves, expected %v", failedIndex, c.listShards(nodeCount), c.replicaMoveCount, expected)
					}
				}
			})
		}
	}
}

func TestSuccessorGetsItsOwnShareIfThePredecessorReturns(t *testing.T) {
	c := newModelCluster(t, 3, 3, 30, 3, 0)
	c.stopNode(0)
	c.addNodes(1)
	c.runPlans(time.Minute)
	c.observed.Nodes[0].IsLive = true
	if c.runUntilStable(); len(c.listShards(3)) != 15 {
		t.Errorf("shards=%v, expected 15 of them", c.listShards(3))
	}
}

func TestSuccessorInheritsTheReplicasOfADrainedNodeThatCountsAsLive(t *testing.T) {
	const nodeCount = 6
	for drainedIndex := range nodeCount {
		c := newModelCluster(t, nodeCount, 3, 3*nodeCount, 3, 0)
		expected := c.listShards(drainedIndex)
		c.addNodes(1)
		c.observed.Nodes[nodeCount].Zone, c.observed.Nodes[nodeCount].MayBeSuccessor = c.observed.Nodes[drainedIndex].Zone, true
		c.runPlans(time.Second)
		c.observed.Nodes[drainedIndex].IsActive = false
		c.runPlans(3 * time.Second)
		c.observed.Nodes[nodeCount].MayBeSuccessor = false
		if c.runPlans(10 * time.Second); !slices.Equal(c.listShards(nodeCount), expected) || c.replicaMoveCount != len(expected) {
			t.Errorf("the successor of node=%d has shards=%v after move_count=%d, expected %v", drainedIndex, c.listShards(nodeCount), c.replicaMoveCount, expected)
		}
	}
}

func TestSecondSuccessorInheritsTheReplicasIfTheFirstIsDown(t *testing.T) {
	for nodeCount := 3; nodeCount <= 9; nodeCount++ {
		for failedIndex := range nodeCount {
			c := newModelCluster(t, nodeCount, 3, 3*nodeCount, 3, 0)
			expected := c.listShards(failedIndex)
			for offset, stoppedIndex := range []int{failedIndex, nodeCount} {
				c.stopNode(stoppedIndex)
				c.addNodes(1)
				c.observed.Nodes[nodeCount+offset].Zone = c.observed.Nodes[failedIndex].Zone
				c.runPlans(10 * time.Second)
			}
			c.observed.Nodes[failedIndex].IsActive = false
			if c.runPlans(10 * time.Second); !slices.Equal(c.listShards(nodeCount+1), expected) || c.replicaMoveCount != len(expected) {
				t.Errorf("node_count=%d: the second successor of node=%d has shards=%v after move_count=%d, expected %v",
					nodeCount, failedIndex, c.listShards(nodeCount+1), c.replicaMoveCount, expected)
			}
		}
	}
}
