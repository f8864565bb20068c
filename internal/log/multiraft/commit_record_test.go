package multiraft

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func (c *testCluster) listCommitRecords() []objectstore.Object {
	c.t.Helper()
	objects, err := c.store.ListObjects(c.t.Context(), rollback.RecordKeyPrefix, "", 1000)
	if err != nil {
		c.t.Fatal(err)
	}
	return objects
}

// acceptDataLoss is the operator's step that lets stopped nodes continue from rolled-back disks.
func (c *testCluster) acceptDataLoss() {
	c.t.Helper()
	if _, err := rollback.StartHistory(c.t.Context(), c.store, slog.Default(), rollback.AcceptAllLosses); err != nil {
		c.t.Fatal(err)
	}
	clear(c.acknowledgedIDs)
}

// copyDisks returns a function that gives the stopped nodes their copies.
func copyDisks(nodes ...*testNode) (restoreDisks func()) {
	images := map[*testNode]*waltest.Disk{}
	for _, n := range nodes {
		images[n] = n.disk.CloneAfterPowerLoss(nil, 0)
	}
	return func() {
		for n, image := range images {
			n.disk = image
		}
	}
}

func (c *testCluster) checkWaitReason(n *testNode, expected WaitReason) {
	c.t.Helper()
	if replicas := *n.host.waitingReplicas.Load(); len(replicas) != 1 || replicas[0].Reason != expected {
		c.t.Errorf("node=%s has waiting_replicas=%+v, expected one with reason=%s", n.Name, replicas, expected)
	}
}

func TestRollbackOfAMajorityStopsTheGroup(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		for _, isCleanStop := range []bool{false, true} {
			t.Run(fmt.Sprint(replicaCount, isCleanStop), func(t *testing.T) {
				runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
					c.checkConvergence()
					majority := c.nodes[:replicaCount/2+1]
					c.cutPowerOfNodes(c.nodes[len(majority):]...)
					restoreEarlierDisks := copyDisks(majority...)
					if c.writeToAllGroups(1, 64); !isCleanStop {
						time.Sleep(2 * rollback.UploadInterval)
						c.cutPowerOfNodes(majority...)
					}
					c.stopAllNodes()
					restoreLaterDisk := copyDisks(majority[0])
					restoreEarlierDisks()
					for range 2 { // A start must not erase the evidence.
						c.startNodes(c.nodes...)
						c.checkNoWriteSucceeds()
						c.checkWaitReason(c.nodes[0], WaitForLostEntries)
						c.stopAllNodes()
					}
					if isCleanStop {
						c.acceptDataLoss()
					} else {
						restoreLaterDisk()
					}
					c.startNodes(c.nodes...)
				})
			})
		}
	}
}

func TestRollbackIsDetectedWhenTheObjectStoreReturns(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		restoreDisks := copyDisks(n)
		c.writeDuring(time.Second)
		c.stopNode(n)
		restoreDisks()
		c.isStoreDown.Store(true)
		c.startNodesWithoutRecords(n)
		c.waitForLeader(0)
		c.isStoreDown.Store(false)
		c.waitUntil("the node fails", time.Second, func() bool { return len(n.fatalErrors) > 0 })
		if err := <-n.fatalErrors; !strings.Contains(err.Error(), rollbackRemedy) {
			t.Errorf("fatal error=%v, expected the remedy for a rollback", err)
		}
		c.stopNode(n)
		c.startNodes(n)
		c.checkNoWriteSucceeds()
		c.checkWaitReason(n, WaitForLostEntries)
		c.stopNode(n)
		c.acceptDataLoss()
		c.startNodes(n)
	})
}

// Node 0 returns to the initial configuration. Of its other members, node 1 is empty and node 2 has not heard of its removal.
func TestFormerMembersDoNotReviveAnOldConfiguration(t *testing.T) {
	for _, isStoreDown := range []bool{false, true} {
		runCluster(t, 5, 3, 1, func(_ *testing.T, c *testCluster) {
			c.checkConvergence()
			restoreDisks, placement := copyDisks(c.nodes[0]), slices.Clone(c.nodes[:3])
			for _, index := range []int{2, 1} {
				c.stopNode(c.nodes[index])
				placement[index] = c.nodes[5-index]
				c.setPlacement(0, placement...)
				c.checkConvergence()
			}
			time.Sleep(2 * rollback.UploadInterval)
			c.cutPowerOfNodes(placement...)
			restoreDisks()
			c.nodes[1].disk = waltest.NewDisk()
			c.startNodes(c.nodes[1])
			time.Sleep(time.Second)
			c.isStoreDown.Store(isStoreDown)
			c.startNodes(c.nodes[0], c.nodes[2])
			c.checkNoWriteSucceeds()
			c.checkWaitReason(c.nodes[0], map[bool]WaitReason{false: WaitForMembers, true: WaitForStore}[isStoreDown])
			c.endFaults()
		})
	}
}

func TestCommitRecordsMoveToNewKeysAndAnIdleNodeUploadsNone(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		const keyLifetime = (rollback.MaxUploadsPerKey + 2) * rollback.UploadInterval
		time.Sleep(time.Second)
		initial := c.listCommitRecords()
		if time.Sleep(keyLifetime); !slices.Equal(c.listCommitRecords(), initial) {
			t.Errorf("an idle node has records=%v, expected %v", c.listCommitRecords(), initial)
		}
		c.writeDuring(keyLifetime)
		if records := c.listCommitRecords(); len(records) != 1 || records[0].Key == initial[0].Key {
			t.Errorf("a busy node has records=%v, expected one that replaces %v", records, initial)
		}
		c.stopAllNodes()
		c.startNodes(c.nodes...)
		if time.Sleep(rollback.UploadInterval * 5 / 2); len(c.listCommitRecords()) != 1 {
			t.Errorf("a restarted node has records=%v, expected one", c.listCommitRecords())
		}
	})
}

func TestRollbackIsDetectedBesideUndecodableObjects(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		c.stopNode(n)
		for key, data := range map[string]string{"other/empty": "", "other/empty-map": "\xa0", n.Name + "/damaged": "\xff"} {
			if _, err := c.store.PutObjectIfMatch(t.Context(), rollback.RecordKeyPrefix+key, []byte(data), ""); err != nil {
				t.Fatal(err)
			}
		}
		restoreDisks := copyDisks(n)
		c.startNodes(n)
		c.waitForLeader(0)
		c.writeDuring(time.Second)
		c.stopNode(n)
		restoreDisks()
		c.startNodes(n)
		c.checkNoWriteSucceeds()
		c.checkWaitReason(n, WaitForLostEntries)
		c.stopNode(n)
		c.acceptDataLoss()
		c.startNodes(n)
	})
}
