package placement

import (
	"fmt"
	"maps"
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

func (c *modelCluster) setRebooting(index int, isRebooting bool) {
	node := &c.observed.Nodes[index]
	node.IsLive, node.IsActive, node.IsDead, node.MayReturn, node.Silence = true, true, false, false, 0
	if isRebooting {
		c.stopNode(index)
		node.IsActive, node.IsDead, node.MayReturn = false, true, true
	}
}

func TestRebootMovesOnlyTheReplicasOfItsNode(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6, 9, 24} {
		for failedIndex := range 3 {
			c := newModelCluster(t, nodeCount, 3, 10*nodeCount, 3, 0)
			c.runUntilStable()
			initialCells, expectedMoveCount := c.layout.NodeCells, len(c.listShards(failedIndex))
			if nodeCount == 3 {
				expectedMoveCount = 0
			}
			for _, isRebooting := range []bool{true, false} {
				c.replicaMoveCount = 0
				c.setRebooting(failedIndex, isRebooting)
				c.runPlans(2 * time.Minute)
				// The system shard has no weight, and need not return.
				if c.replicaMoveCount > expectedMoveCount || c.replicaMoveCount < expectedMoveCount-1 ||
					!maps.Equal(c.layout.NodeCells, initialCells) {
					t.Errorf("node_count=%d is_rebooting=%t: move_count=%d cells=%v, expected %d and %v",
						nodeCount, isRebooting, c.replicaMoveCount, c.layout.NodeCells, expectedMoveCount, initialCells)
				}
			}
			c.checkReplicas(1)
		}
	}
}

func TestReturnOfANodeCancelsItsUnfinishedCopies(t *testing.T) {
	c := newModelCluster(t, 6, 3, 60, 3, 0)
	initialTargets, expected := c.layout.Targets, c.listShards(0)
	c.updateObservation = func() {
		for id, target := range initialTargets {
			c.observed.Shards[id].Voters = target
		}
	}
	for _, isRebooting := range []bool{true, false} {
		c.setRebooting(0, isRebooting)
		c.runPlans(time.Second)
	}
	if shards := c.listShards(0); !slices.Equal(shards, expected) {
		t.Errorf("shards=%v, expected %v", shards, expected)
	}
}

func TestNodeWithoutLeadershipsGetsItsShareUnderLoad(t *testing.T) {
	for name, hasSuccessor := range map[string]bool{"successor": true, "reboot": false} {
		t.Run(name, func(t *testing.T) {
			c, index := newLoadedCluster(t, 6, 3, func(*modelCluster) {}), 0
			c.setRebooting(0, true)
			if hasSuccessor {
				c.addNodes(1)
				index = 6
			} else {
				c.runPlans(time.Minute)
				c.setRebooting(0, false)
			}
			c.runPlans(time.Minute)
			if c.countLeaders(index) < 8 || c.runPlans(5*time.Minute) {
				t.Errorf("leader_count=%d, expected at least 8 and no later change", c.countLeaders(index))
			}
		})
	}
}
