package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
)

// moveAfterResumption runs before the store returns. It moves group 0 from the nodes 0 to 2 to the running nodes 3 to 5.
// Two of the first nodes have the last write, and rolledBackCount of the three return to copies.
// With isRecorded, the commit records cover that write.
func (c *testCluster) moveAfterResumption(rolledBackCount int, isRecorded bool) (formerNodes, newNodes []*testNode) {
	formerNodes, newNodes = c.nodes[:3], c.nodes[3:]
	time.Sleep(3 * rollback.UploadInterval)
	restoreEarlierDisks := copyDisks(formerNodes[:rolledBackCount]...)
	if !isRecorded {
		c.writeToAllGroups(1, 64)
		time.Sleep(3 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
	}
	c.cutPowerOfNodes(formerNodes[2])
	c.writeToAllGroups(1, 64)
	time.Sleep(3 * rollback.UploadInterval)
	c.isStoreDown.Store(true)
	c.cutPowerOfNodes(formerNodes[:2]...)
	restoreEarlierDisks()
	if rolledBackCount > 1 {
		c.mutex.Lock()
		delete(c.acknowledgedIDs, 0)
		c.mutex.Unlock()
	}
	c.startNodesWithoutRecords(formerNodes...)
	c.moveGroup(3, 4, 5)
	time.Sleep(10 * time.Second)
	c.checkNoReplicas(formerNodes...)
	return formerNodes, newNodes
}

func hasFatalError(n *testNode) bool { return len(n.fatalErrors) > 0 }

func TestFormerMembersReportTheRollbackOfAMovedGroup(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		t.Run(fmt.Sprint("is_recorded=", isRecorded), func(t *testing.T) {
			runCluster(t, 6, 3, 1, func(_ *testing.T, c *testCluster) {
				if isRecorded { // Detector.FindLostEntry then finds nothing, so only the recorded entry shows the loss.
					c.stopAllNodes()
					c.adjustConfig = func(config *Config) { config.SyncsCommitRecords = true }
					c.startNodes(c.nodes...)
					c.writeToAllGroups(1, 64)
				}
				_, newNodes := c.moveAfterResumption(2, isRecorded)
				c.isStoreDown.Store(false)
				time.Sleep(10 * time.Second)
				c.checkRollbackFailure(newNodes...)
				c.writeToAllGroups(1, 64)
				time.Sleep(10 * time.Second)
			})
		})
	}
}

// The new members upload their records first, so the nodes find a recorded entry after the restart that the group has.
func TestFormerMembersStopNoMovedGroupWithAnIntactMajority(t *testing.T) {
	for rolledBackCount := range 2 {
		runCluster(t, 6, 3, 1, func(t *testing.T, c *testCluster) {
			isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, c.nodes[:3]...)
			c.moveAfterResumption(rolledBackCount, false)
			c.isStoreDown.Store(false)
			time.Sleep(5 * time.Second)
			isUnreadable.Store(false)
			time.Sleep(10 * time.Second)
			c.writeToAllGroups(1, 64)
			if slices.ContainsFunc(c.nodes, hasFatalError) {
				t.Errorf("rolled_back_count=%d: a node has failed, expected none", rolledBackCount)
			}
		})
	}
}

// The new members have read the records before the lost write.
func TestRollbackOfAMovedGroupIsReportedWithoutItsFormerMembers(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		for _, restartsNewNodes := range []bool{false, true} {
			t.Run(fmt.Sprint("is_recorded=", isRecorded, ",restarts_new_nodes=", restartsNewNodes), func(t *testing.T) {
				runCluster(t, 6, 3, 1, func(_ *testing.T, c *testCluster) {
					formerNodes, newNodes := c.moveAfterResumption(2, isRecorded)
					c.cutPowerOfNodes(formerNodes...)
					if restartsNewNodes {
						c.cutPowerOfNodes(newNodes...)
						c.startNodesWithoutRecords(newNodes...)
						c.writeToAllGroups(1, 64)
					}
					c.isStoreDown.Store(false)
					time.Sleep(10 * time.Second)
					c.checkRollbackFailure(newNodes...)
					c.writeToAllGroups(1, 64)
					time.Sleep(10 * time.Second)
				})
			})
		}
	}
}

func TestRollbackOfAMovedOnlyReplicaIsReported(t *testing.T) {
	runCluster(t, 2, 1, 1, func(_ *testing.T, c *testCluster) {
		time.Sleep(3 * rollback.UploadInterval)
		restoreEarlierDisk := copyDisks(c.nodes[0])
		c.writeToAllGroups(1, 64)
		time.Sleep(3 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		c.cutPowerOfNodes(c.nodes[0])
		restoreEarlierDisk()
		delete(c.acknowledgedIDs, 0)
		c.startNodesWithoutRecords(c.nodes[0])
		c.moveGroup(1)
		c.cutPowerOfNodes(c.nodes[0])
		c.isStoreDown.Store(false)
		c.checkRollbackFailure(c.nodes[1])
		c.writeToAllGroups(1, 64)
		time.Sleep(10 * time.Second)
	})
}

// The only replica crashes before it has stored its first restart. The disk of the new member is full at first.
func TestRollbackOfAMovedOnlyReplicaIsReportedAfterACrashBeforeItsCheckpoint(t *testing.T) {
	runCluster(t, 2, 1, 1, func(_ *testing.T, c *testCluster) {
		c.restoreDiskSpace()
		restoreEarlierDisk := copyDisks(c.nodes[0])
		c.writeToAllGroups(1, 64)
		time.Sleep(3 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		c.cutPowerOfNodes(c.nodes[0])
		restoreEarlierDisk()
		delete(c.acknowledgedIDs, 0)
		c.startNodes(c.nodes[0])
		c.nodes[0].blockCheckpoints()
		c.resumeWithoutRecords(c.nodes[0])
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(c.nodes[0])
		c.startNodesWithoutRecords(c.nodes[0])
		fillDisks(0, c.nodes[1])
		time.Sleep(time.Second)
		time.AfterFunc(3*time.Second, func() { c.nodes[1].disk.ForeignBytes.Store(0) })
		c.moveGroup(1)
		c.cutPowerOfNodes(c.nodes[0])
		c.isStoreDown.Store(false)
		c.checkRollbackFailure(c.nodes[1])
		c.writeToAllGroups(1, 64)
		time.Sleep(10 * time.Second)
	})
}
