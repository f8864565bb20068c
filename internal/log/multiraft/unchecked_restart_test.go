package multiraft

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// unreadableRecordStore fails each GET below keyPrefix while isUnreadable is set.
type unreadableRecordStore struct {
	objectstore.Store
	keyPrefix    string
	isUnreadable *atomic.Bool
}

func (s unreadableRecordStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	if s.isUnreadable.Load() && strings.HasPrefix(key, s.keyPrefix) {
		return nil, "", errors.New("commit record is unreadable")
	}
	return s.Store.GetObjectWithETag(ctx, key)
}

// hideRecords makes the objects below keyPrefix unreadable for nodes, from their next start until the result is cleared.
func (c *testCluster) hideRecords(keyPrefix string, nodes ...*testNode) (isUnreadable *atomic.Bool) {
	isUnreadable = new(atomic.Bool)
	isUnreadable.Store(true)
	c.adjustConfig = func(config *Config) {
		for _, n := range nodes {
			if n.Name == config.Node.Name {
				config.Store = unreadableRecordStore{config.Store, keyPrefix, isUnreadable}
			}
		}
	}
	return isUnreadable
}

// rollBackDuringOutage stops the store and all nodes. Only a bare majority has the last write, and the first
// rolledBackCount of its disks return to copies that are older than their commit records.
func (c *testCluster) rollBackDuringOutage(rolledBackCount int) {
	majority := c.nodes[:len(c.nodes)/2+1]
	restoreEarlierDisks := copyDisks(majority[:rolledBackCount]...)
	c.writeToAllGroups(1, 64)
	time.Sleep(3 * rollback.UploadInterval)
	c.isStoreDown.Store(true)
	c.cutPowerOfNodes(c.nodes[len(majority):]...)
	c.writeToAllGroups(1, 64)
	c.cutPowerOfNodes(majority...)
	restoreEarlierDisks()
}

// checkLateRollbackReport requires that some node fails, and that every node then reports the loss until it is accepted.
func (c *testCluster) checkLateRollbackReport() {
	c.t.Helper()
	time.Sleep(5 * time.Second)
	var failedNodes []*testNode
	for _, n := range c.nodes {
		if len(n.fatalErrors) > 0 {
			failedNodes = append(failedNodes, n)
		}
	}
	if len(failedNodes) == 0 {
		c.t.Fatal("no node has failed after reading the commit records, expected a report of the rollback")
	}
	c.checkRollbackFailure(failedNodes...)
	c.writeToAllGroups(1, 64)
	time.Sleep(5 * time.Second)
}

func TestLateRecordsShowTheRolledBackMajorityOfAResumption(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for resumptionCount := 1; resumptionCount <= 2; resumptionCount++ {
			t.Run(fmt.Sprint(replicaCount, resumptionCount), func(t *testing.T) {
				runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
					c.rollBackDuringOutage(replicaCount/2 + 1)
					for range resumptionCount {
						c.cutPowerOfNodes(c.nodes...)
						c.startNodesWithoutRecords(c.nodes...)
						c.writeToAllGroups(1, 64)
						time.Sleep(time.Second)
					}
					c.isStoreDown.Store(false)
					c.checkLateRollbackReport()
				})
			})
		}
	}
}

func TestStartWithTheStoreShowsTheRolledBackMajorityOfAnEarlierResumption(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.rollBackDuringOutage(2)
		c.startNodesWithoutRecords(c.nodes...)
		c.writeToAllGroups(1, 64)
		time.Sleep(time.Second)
		c.cutPowerOfNodes(c.nodes...)
		c.isStoreDown.Store(false)
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		for _, n := range c.nodes {
			c.checkWaitReason(n, WaitForLostEntries)
		}
		c.announceHistory(0)
		c.writeToAllGroups(1, 64)
	})
}

// No operator takes part, because the start gate opens without the records of a minority.
func TestLateRecordOfOneVoterCompletesARolledBackMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.rollBackDuringOutage(2)
		isUnreadable := c.hideRecords(rollback.RecordKeyPrefix+c.nodes[1].Name, c.nodes...)
		c.isStoreDown.Store(false)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		time.Sleep(3 * rollback.UploadInterval)
		isUnreadable.Store(false)
		c.checkLateRollbackReport()
	})
}

// Node 1 is confirmed last, so no poll shows it the earlier log of node 0. It replaces its record before the others read that.
func TestReplacedRecordStillShowsARolledBackMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.rollBackDuringOutage(2)
		earlyNodes := c.getOtherNodes(c.nodes[1])
		isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, earlyNodes...)
		c.startNodes(c.nodes...)
		c.resumeWithoutRecords(earlyNodes...)
		c.writeToAllGroups(1, 64)
		c.isStoreDown.Store(false)
		c.waitUntil("node 1 has uploaded its record", time.Minute, c.nodes[1].host.session.Load().guard.Load().recorder.IsRecording)
		time.Sleep(5 * time.Second)
		isUnreadable.Store(false)
		c.checkLateRollbackReport()
	})
}

// The records of the other nodes are later than their answers when node 0 reads them.
func TestLateRecordsStopNoGroupWithAnIntactMajority(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, rolledBackCount := range []int{0, replicaCount / 2} {
			t.Run(fmt.Sprint(replicaCount, rolledBackCount), func(t *testing.T) {
				runCluster(t, replicaCount, replicaCount, 1, func(t *testing.T, c *testCluster) {
					c.rollBackDuringOutage(rolledBackCount)
					isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, c.nodes[0])
					c.startNodesWithoutRecords(c.nodes...)
					c.isStoreDown.Store(false)
					c.writeToAllGroups(1, 64)
					time.Sleep(3 * time.Second)
					isUnreadable.Store(false)
					time.Sleep(3 * time.Second)
					c.writeToAllGroups(1, 64)
					for _, n := range c.nodes {
						if count := n.countStoredUncheckedRestarts(); count != 0 {
							t.Errorf("node=%s stores %d unchecked restarts after reading the records, expected 0", n.Name, count)
						}
					}
				})
			})
		}
	}
}

// countStoredUncheckedRestarts first writes a checkpoint.
func (n *testNode) countStoredUncheckedRestarts() int {
	c := &n.host.session.Load().checkpointer
	c.wakeSignal.send()
	time.Sleep(time.Second)
	c.storageLock.acquire()
	defer c.storageLock.release()
	return len(c.state.UncheckedRestarts[0])
}

func TestNodeStoresAnUncheckedRestartOnlyFromStateValidation(t *testing.T) {
	for isActive, maxCount := range map[bool]int{false: 0, true: 3} { // Each member may describe the restart differently.
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1)
			c.adjustConfig = func(config *Config) { config.MayRecordSyncedEntry = func() bool { return isActive } }
			c.startNodes(c.nodes...)
			c.writeToAllGroups(1, 64)
			c.rollBackDuringOutage(0)
			c.startNodesWithoutRecords(c.nodes...)
			for _, n := range c.nodes {
				storedCount := n.countStoredUncheckedRestarts()
				if minCount := min(1, maxCount); storedCount < minCount || storedCount > maxCount {
					t.Errorf("is_active=%t: node=%s stores %d unchecked restarts, expected %d to %d", isActive, n.Name, storedCount, minCount, maxCount)
				}
			}
		})
	}
}

func TestLateRecordsShowARollbackAfterManyResumptions(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.rollBackDuringOutage(2)
		for range 3 * rollback.MaxUncheckedRestartCount {
			c.cutPowerOfNodes(c.nodes...)
			c.startNodesWithoutRecords(c.nodes...)
			c.writeToAllGroups(1, 64)
			time.Sleep(time.Second)
		}
		c.isStoreDown.Store(false)
		c.checkLateRollbackReport()
	})
}

// The records cover the lost write, whose index the logs truncate.
func TestLateRecordsShowALostEntryAfterManyResumptions(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		restoreDisks := copyDisks(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.stopAllNodes()
		restoreDisks()
		c.isStoreDown.Store(true)
		for range rollback.MaxTermChangeCount + 2 {
			c.stopAllNodes()
			c.startNodesWithoutRecords(c.nodes...)
			c.writeToAllGroups(2, 40<<10)
			c.releasePayloads()
			time.Sleep(time.Second)
		}
		c.isStoreDown.Store(false)
		c.checkRollbackFailure(c.nodes...)
	})
}

// replaceRecordOfNode1 restarts all nodes restartCount times after the rollback of the nodes 0 and 1. No node can read the
// record of node 0 until the result is cleared. Only node 1 reads and replaces its own record.
func (c *testCluster) replaceRecordOfNode1(restartCount int) (isUnreadable *atomic.Bool) {
	c.rollBackDuringOutage(2)
	earlyNodes := c.getOtherNodes(c.nodes[1])
	isUnreadable = c.hideRecords(rollback.RecordKeyPrefix, earlyNodes...)
	hideFromEarlyNodes := c.adjustConfig
	c.adjustConfig = func(config *Config) {
		hideFromEarlyNodes(config)
		config.Store = unreadableRecordStore{config.Store, rollback.RecordKeyPrefix + c.nodes[0].Name, isUnreadable}
	}
	for range restartCount {
		c.cutPowerOfNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.resumeWithoutRecords(earlyNodes...)
		c.writeToAllGroups(1, 64)
		c.isStoreDown.Store(false)
		c.waitUntil("node 1 has uploaded its record", time.Minute, c.nodes[1].host.session.Load().guard.Load().recorder.IsRecording)
		time.Sleep(5 * time.Second)
	}
	return isUnreadable
}

func TestRecordShowsARolledBackMajorityAfterFurtherRestarts(t *testing.T) {
	for _, restartCount := range []int{2, 4} {
		runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
			c.replaceRecordOfNode1(restartCount).Store(false)
			c.checkLateRollbackReport()
		})
	}
}

// The history object has only one synced entry per node.
func TestHistoryOfAnotherShardKeepsTheEvidenceOfAReplacedRecord(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.replaceRecordOfNode1(1)
		c.announceHistory(1)
		c.adjustConfig = nil
		c.checkLateRollbackReport()
	})
}

func TestCrashBeforeACheckpointHidesNoRolledBackMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.rollBackDuringOutage(2)
		c.startNodes(c.nodes...)
		time.Sleep(5 * time.Second)
		for _, n := range c.nodes {
			s := n.host.session.Load()
			s.checkpointer.storageLock.acquire()
			context.AfterFunc(s.ctx, s.checkpointer.storageLock.release)
			if isResumed, err := ResumeWithoutRecords(t.Context(), n.host.client, n.Address); !isResumed {
				t.Fatalf("node=%s has not resumed: error=%v", n.Name, err)
			}
		}
		c.writeDuring(5 * time.Second)
		c.cutPowerOfNodes(c.nodes...)
		c.startNodesWithoutRecords(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.isStoreDown.Store(false)
		c.checkLateRollbackReport()
	})
}

// Node 2 does not restart with the majority. Its disk then returns to a copy from before that restart.
func TestEveryMemberStoresAnUncheckedRestart(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		checkStoredRestarts := func() {
			t.Helper()
			for _, n := range c.nodes {
				if n.countStoredUncheckedRestarts() == 0 {
					t.Errorf("node=%s stores no unchecked restart", n.Name)
				}
			}
		}
		time.Sleep(3 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		restoreEarlierDisk := copyDisks(c.nodes[2])
		c.cutPowerOfNodes(c.nodes[:2]...)
		c.startNodesWithoutRecords(c.nodes[:2]...)
		c.writeToAllGroups(1, 64)
		checkStoredRestarts()
		c.cutPowerOfNodes(c.nodes[2])
		restoreEarlierDisk()
		c.startNodes(c.nodes[2])
		time.Sleep(5 * time.Second)
		checkStoredRestarts()
		c.isStoreDown.Store(false)
	})
}

func TestUnreadableRecordNeedsTheOperatorAfterManyRestarts(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(3 * rollback.UploadInterval)
		c.hideRecords(rollback.RecordKeyPrefix+c.nodes[1].Name, c.nodes...)
		for restartCount := 0; c.nodes[0].countStoredUncheckedRestarts() < rollback.MaxUncheckedRestartCount; restartCount++ {
			if restartCount > rollback.MaxUncheckedRestartCount {
				t.Fatalf("restart_count=%d has not reached the limit", restartCount)
			}
			c.writeToAllGroups(1, 64)
			c.cutPowerOfNodes(c.nodes...)
			c.startNodes(c.nodes...)
			time.Sleep(3 * time.Second)
		}
		c.cutPowerOfNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		c.checkWaitReason(c.nodes[0], WaitForStore)
		c.resumeWithoutRecords(c.nodes...)
	})
}
