package multiraft

import (
	"fmt"
	"testing"
	"time"
)

// A disk of electionDiskBytes counts as full with 1 MiB left, and its WAL has a reserve of 512 KiB.
const electionDiskBytes = 64 << 20

func (c *testCluster) restoreDiskSpace() {
	for _, n := range c.nodes {
		n.disk.CapacityBytes.Store(electionDiskBytes)
		n.disk.ForeignBytes.Store(0)
	}
	time.Sleep(2 * time.Second)
}

// fillDisks acts as another program that leaves availableBytes.
func fillDisks(availableBytes int64, nodes ...*testNode) {
	for _, n := range nodes {
		usage, _ := n.disk.GetDiskUsage("")
		n.disk.ForeignBytes.Add(int64(usage.AvailBytes) - availableBytes)
	}
}

func (c *testCluster) waitForRead() {
	c.t.Helper()
	c.waitUntil("a read succeeds", 5*time.Second, func() bool {
		_, leader := c.findLeader(0)
		return leader != nil && c.checkRead(leader) == nil
	})
}

func TestDisksThatFillDuringATransferElectALeader(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		// The rounds exceed the files of a reserve, so it must be refilled.
		for range 20 {
			c.restoreDiskSpace()
			c.checkConvergence()
			node, leader := c.waitForLeader(0)
			r, successor := leader.replica, c.getOtherNodes(node)[0].getApplication(0).replica
			oldTerm := r.GetStatus().Term
			r.session.runLocked(func() {
				r.getRawNode().TransferLeader(successor.id)
				fillDisks(0, c.nodes...)
			})
			c.waitUntil("the transfer has deposed the leader", time.Second, func() bool { return r.GetStatus().Term > oldTerm })
			c.waitForRead()
			if successor.CheckWritable() == nil {
				t.Fatal("CheckWritable returned nil on a full disk, expected an error")
			}
		}
		c.restoreDiskSpace()
	})
}

func TestFullFollowersReplaceAStoppedLeader(t *testing.T) {
	for _, availableBytes := range []int64{0, 512 << 10} {
		t.Run(fmt.Sprint("available_bytes=", availableBytes), func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
				c.restoreDiskSpace()
				node, _ := c.waitForLeader(0)
				followers := c.getOtherNodes(node)
				fillDisks(availableBytes, followers[0])
				time.Sleep(time.Second)
				c.writeToAllGroups(10, 4<<10) // The election must replicate these entries to followers[0].
				fillDisks(availableBytes, followers[1])
				time.Sleep(time.Second)
				c.cutPowerOfNodes(node)
				c.waitForRead()
				c.checkNoWriteSucceeds()
				c.cutPowerOfNodes(followers...)
				c.startNodes(c.nodes...)
			})
		})
	}
}

func TestLaggingGroupLeavesTheReserveForOtherElections(t *testing.T) {
	runCluster(t, 3, 3, 2, func(_ *testing.T, c *testCluster) {
		c.restoreDiskSpace()
		node, _ := c.waitForLeader(1)
		followers := c.getOtherNodes(node)
		fillDisks(0, followers[0])
		time.Sleep(2 * time.Second)
		c.writeToGroup(1, 10, 100<<10)
		fillDisks(0, followers[1])
		c.cutPowerOfNodes(node)
		time.Sleep(10 * time.Second)
		c.network.Isolate(followers[0].Address)
		c.waitUntil("group=0 has no leader", 5*time.Second, func() bool {
			leader, _ := c.findLeader(0)
			return leader == nil
		})
		c.network.Heal()
		c.waitForRead()
		c.restoreDiskSpace()
		c.startNodes(node)
	})
}
