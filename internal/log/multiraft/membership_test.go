package multiraft

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

func (c *testCluster) setPlacement(group statemachine.ShardID, nodes ...*testNode) {
	c.groups[group] = nil
	for _, n := range nodes {
		c.groups[group] = append(c.groups[group], n.Node)
	}
	for _, n := range c.nodes {
		if n.host != nil {
			n.host.SetDesiredReplicas(group, c.groups[group])
		}
	}
}

func TestGroupMovesToOtherNodesAndBack(t *testing.T) {
	runCluster(t, 6, 3, 1, func(t *testing.T, c *testCluster) {
		for _, nodes := range [][]*testNode{c.nodes[3:], c.nodes[:1], c.nodes[1:]} {
			c.setPlacement(0, nodes...)
			for range 50 {
				c.writeToAllGroups(1, 1000)
				time.Sleep(20 * time.Millisecond)
			}
			c.checkConvergence()
			c.waitUntil("the preferred node leads", 10*time.Second, func() bool {
				leader, _ := c.findLeader(0)
				return leader == nodes[0]
			})
		}
		c.cutPower(c.nodes[0], newRandom())
		c.startNodes(c.nodes[0])
		c.checkNoReplicas(c.nodes[0])
	})
}

func TestReplicaRemovedWhileDownIsDestroyedOnReturn(t *testing.T) {
	runCluster(t, 4, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		c.stopNode(c.nodes[0])
		c.setPlacement(0, c.nodes[1:]...)
		c.checkConvergence()
		c.startNodes(c.nodes[0])
		c.checkNoReplicas(c.nodes[0])
	})
}

func TestVoterStaysUntilItsReplacementIsReachable(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		c.network.Isolate(c.nodes[3].Address)
		c.setPlacement(0, c.nodes[0], c.nodes[1], c.nodes[3])
		time.Sleep(10 * time.Second)
		if _, leader := c.waitForLeader(0); len(leader.replica.GetStatus().Members) != 3 || c.nodes[2].getApplication(0) == nil {
			t.Errorf("members=%v", leader.replica.GetStatus().Members)
		}
		c.network.Heal()
	})
}

func TestNodeReturnsAtAnotherAddress(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		n := c.nodes[2]
		c.stopNode(n)
		n.Address = "moved:1"
		c.groups[0] = []Node{c.nodes[0].Node, c.nodes[1].Node, n.Node}
		c.startNodes(n)
	})
}

func TestTransferLeadershipsIsFasterThanAnElectionTimeout(t *testing.T) {
	runCluster(t, 3, 3, 6, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		n, start := c.nodes[0], time.Now()
		n.host.TransferLeaderships(t.Context())
		c.stopNode(n)
		c.writeToAllGroups(1, 64)
		if duration := time.Since(start); duration >= electionTicks*tickInterval {
			t.Errorf("writes resumed after %v", duration)
		}
		c.startNodes(n)
	})
}

func TestTransferLeadershipsReturnsWhenAllNodesShutDown(t *testing.T) {
	runCluster(t, 3, 3, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var transfers sync.WaitGroup
		for _, n := range c.nodes {
			transfers.Go(func() { n.host.TransferLeaderships(ctx) })
		}
		transfers.Wait()
		if ctx.Err() != nil {
			t.Error("the nodes waited for each other until the timeout")
		}
	})
}
