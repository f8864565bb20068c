package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
)

// The other replicas have every recorded entry, but not the writes of the object store's outage.
func TestMajorityBehindItsOwnRecordsStopsTheGroup(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, isLossAccepted := range []bool{false, true} {
			t.Run(fmt.Sprint(replicaCount, isLossAccepted), func(t *testing.T) {
				runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
					majority := c.nodes[:replicaCount/2+1]
					restoreEarlierDisks := copyDisks(majority...)
					c.writeToAllGroups(1, 64)
					time.Sleep(2 * rollback.UploadInterval)
					c.isStoreDown.Store(true)
					c.cutPowerOfNodes(c.nodes[len(majority):]...)
					c.writeToAllGroups(1, 64)
					c.cutPowerOfNodes(majority...)
					c.isStoreDown.Store(false)
					restoreLatestDisk := copyDisks(majority[0])
					restoreEarlierDisks()
					for range 2 { // A start must not erase the evidence.
						c.startNodes(c.nodes...)
						c.checkNoWriteSucceeds()
						for _, n := range c.nodes {
							c.checkWaitReason(n, WaitForLostEntries)
						}
						c.stopAllNodes()
					}
					if isLossAccepted {
						c.acceptDataLoss()
					} else {
						restoreLatestDisk()
					}
					c.startNodes(c.nodes...)
					c.writeToAllGroups(1, 64)
				})
			})
		}
	}
}

func TestEmptyDiskCountsTowardARolledBackMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		restoreEarlierDisk := copyDisks(c.nodes[0])
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		c.cutPowerOfNodes(c.nodes[2])
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(c.nodes[:2]...)
		c.isStoreDown.Store(false)
		restoreEarlierDisk()
		c.restartOnEmptyDisks(c.nodes[1])
		c.startNodes(c.nodes[0], c.nodes[2])
		c.checkNoWriteSucceeds()
		c.checkWaitReason(c.nodes[2], WaitForLostEntries)
		c.stopAllNodes()
		c.acceptDataLoss()
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
	})
}

// One disk is rolled back, and another loses the unsynced entries that its replica has applied.
func TestUnsyncedEntriesAreNoEvidenceOfARollback(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		leader, _ := c.findLeader(0)
		followers := c.getOtherNodes(leader)
		restoreEarlierDisk := copyDisks(followers[0])
		followers[1].disk.SyncDelay.Store(int64(10 * time.Second))
		c.writeToAllGroups(1, 64)
		time.Sleep(3 * rollback.UploadInterval)
		restoreDisks := copyDisks(leader, followers[1])
		c.cutPowerOfNodes(c.nodes...)
		restoreDisks()
		restoreEarlierDisk()
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
	})
}
