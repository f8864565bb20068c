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
	for isActive, expectedCount := range map[bool]int{false: 0, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1)
			c.adjustConfig = func(config *Config) { config.MayRecordSyncedEntry = func() bool { return isActive } }
			c.startNodes(c.nodes...)
			c.writeToAllGroups(1, 64)
			c.rollBackDuringOutage(0)
			c.startNodesWithoutRecords(c.nodes...)
			storedCount := 0
			for _, n := range c.nodes {
				storedCount = max(storedCount, n.countStoredUncheckedRestarts())
			}
			if storedCount != expectedCount {
				t.Errorf("is_active=%t: a node stores %d unchecked restarts, expected %d", isActive, storedCount, expectedCount)
			}
		})
	}
}

// checkRollbackIsUnreported is the expected failure of checkLateRollbackReport.
func (c *testCluster) checkRollbackIsUnreported() {
	c.t.Helper()
	time.Sleep(time.Minute)
	for _, n := range c.nodes {
		if len(n.fatalErrors) > 0 {
			c.t.Fatalf("node=%s has failed with error=%v; if it reports the rollback, narrow the known issue K39 in README.md", n.Name, <-n.fatalErrors)
		}
	}
	c.writeToAllGroups(1, 64)
}

// Every node loses the poll of the first resumption, because later ones evict it. The expected result is a report of the rollback.
func TestKnownIssueRollbackIsUnreportedOnceItsPollIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.rollBackDuringOutage(2)
		for range 3 * rollback.MaxUncheckedRestartCount {
			c.cutPowerOfNodes(c.nodes...)
			c.startNodesWithoutRecords(c.nodes...)
			c.writeToAllGroups(1, 64)
			time.Sleep(time.Second)
		}
		c.isStoreDown.Store(false)
		c.checkRollbackIsUnreported()
	})
}

// This is TestReplacedRecordStillShowsARolledBackMajority with one further restart. The expected result is a report of the rollback.
func TestKnownIssueRollbackIsUnreportedOnceARecordHasTwoLaterRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.rollBackDuringOutage(2)
		earlyNodes := c.getOtherNodes(c.nodes[1])
		isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, earlyNodes...)
		for range 2 {
			c.cutPowerOfNodes(c.nodes...)
			c.startNodes(c.nodes...)
			c.resumeWithoutRecords(earlyNodes...)
			c.writeToAllGroups(1, 64)
			c.isStoreDown.Store(false)
			c.waitUntil("node 1 has uploaded its record", time.Minute, c.nodes[1].host.session.Load().guard.Load().recorder.IsRecording)
			time.Sleep(5 * time.Second)
		}
		isUnreadable.Store(false)
		c.checkRollbackIsUnreported()
	})
}
