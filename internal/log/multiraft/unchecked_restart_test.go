package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

func (n *testNode) countStoredUncheckedRestarts() int { return len(n.listStoredUncheckedRestarts()) }

// listStoredUncheckedRestarts first writes a checkpoint.
func (n *testNode) listStoredUncheckedRestarts() []rollback.UncheckedRestart {
	c := &n.host.session.Load().checkpointer
	c.wakeSignal.send()
	time.Sleep(time.Second)
	c.storageLock.acquire()
	defer c.storageLock.release()
	return c.state.UncheckedRestarts[0]
}

func TestNodeStoresAnUncheckedRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.rollBackDuringOutage(0)
		c.startNodesWithoutRecords(c.nodes...)
		for _, n := range c.nodes {
			stored := n.listStoredUncheckedRestarts()
			for index, unchecked := range stored {
				if slices.ContainsFunc(stored[:index], unchecked.IsEqual) {
					t.Errorf("node=%s stores a duplicate at index=%d of %+v", n.Name, index, stored)
				}
			}
			if len(stored) < 1 || len(stored) > 3 { // Each member may describe the restart differently.
				t.Errorf("node=%s stores %d unchecked restarts, expected 1 to 3", n.Name, len(stored))
			}
		}
	})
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
			n.blockCheckpoints()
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
		limit := rollback.MaxUncheckedRestartCount * len(c.nodes)
		for restartCount := 0; c.nodes[0].countStoredUncheckedRestarts() <= limit; restartCount++ {
			if restartCount > limit {
				t.Fatalf("restart_count=%d has not exceeded limit=%d", restartCount, limit)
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

func TestCheckedRestartIsNotRestoredByACrash(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(3 * rollback.UploadInterval)
		c.cutPowerOfNodes(c.nodes...)
		isUnreadable := c.hideRecords(rollback.RecordKeyPrefix+c.nodes[2].Name, c.nodes...)
		hideRecord := c.adjustConfig
		c.adjustConfig = func(config *Config) {
			hideRecord(config)
			config.CheckpointInterval = time.Hour
		}
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		time.Sleep(5 * time.Second)
		isUnreadable.Store(false)
		time.Sleep(5 * time.Second)
		c.isStoreDown.Store(true)
		c.cutPowerOfNodes(c.nodes...)
		c.startNodes(c.nodes...)
		for _, n := range c.nodes {
			if count := n.countStoredUncheckedRestarts(); count != 0 {
				t.Errorf("node=%s has restored %d checked restarts, expected 0", n.Name, count)
			}
		}
		c.isStoreDown.Store(false)
	})
}

// blockCheckpoints lasts until unblock is called or the node stops. The node's WAL still works.
func (n *testNode) blockCheckpoints() (unblock func()) {
	s := n.host.session.Load()
	s.checkpointer.storageLock.acquire()
	ctx, cancel := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, s.checkpointer.storageLock.release)
	return cancel
}

// keepDiskFull acts as another program that also takes the space which the WAL's reserve releases, so no checkpoint completes.
func (n *testNode) keepDiskFull() (stopFilling func()) {
	unblock := n.blockCheckpoints()
	fillDisks(0, n)
	return func() {
		n.disk.ForeignBytes.Store(0)
		unblock()
	}
}

// stallDisk also blocks the checkpoints, because SyncDelay affects only the WAL.
func (n *testNode) stallDisk() (stopStalling func()) {
	unblock := n.blockCheckpoints()
	n.disk.SyncDelay.Store(int64(20 * time.Second))
	return func() {
		n.disk.SyncDelay.Store(0)
		unblock()
	}
}

func TestMinorityOfFaultyDisksBlocksNoRestartWithoutRecords(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode) func(){"full": (*testNode).keepDiskFull, "stalled": (*testNode).stallDisk} {
		for _, isStoreDown := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",is_store_down=", isStoreDown), func(t *testing.T) {
				runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
					c.restoreDiskSpace()
					isUnreadable := c.hideRecords(rollback.RecordKeyPrefix+c.nodes[0].Name, c.nodes...)
					c.cutPowerOfNodes(c.nodes...)
					c.startNodes(c.nodes...)
					c.writeToAllGroups(1, 64)
					time.Sleep(3 * rollback.UploadInterval)
					leader, _ := c.waitForLeader(0)
					follower := c.getOtherNodes(leader)[0]
					majority := c.getOtherNodes(follower)
					c.isStoreDown.Store(isStoreDown)
					removeFault := injectFault(follower)
					defer removeFault()
					c.cutPowerOfNodes(majority...)
					c.startNodes(majority...)
					if isStoreDown {
						c.resumeWithoutRecords(majority...)
					}
					c.waitUntil("a write succeeds", 10*time.Second, func() bool { return c.tryWrite(0, 64) == nil })
					removeFault()
					isUnreadable.Store(false)
					c.isStoreDown.Store(false)
					time.Sleep(20 * time.Second)
				})
			})
		}
	}
}

// restartDuringOutage leaves all nodes waiting for the object store, on disks with a limited capacity.
func (c *testCluster) restartDuringOutage() {
	c.restoreDiskSpace()
	c.isStoreDown.Store(true)
	c.cutPowerOfNodes(c.nodes...)
	c.startNodes(c.nodes...)
	time.Sleep(5 * time.Second)
}

func TestReplicaOnAFullDiskResumesReadsWithoutRecords(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprint("replica_count=", replicaCount), func(t *testing.T) {
			runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
				c.restartDuringOutage()
				defer c.nodes[0].keepDiskFull()()
				c.resumeWithoutRecords(c.nodes...)
				c.waitForRead()
				c.isStoreDown.Store(false)
			})
		})
	}
}

func TestKnownIssueResumptionWaitsForAMajorityOfFullDisks(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.restartDuringOutage()
		defer c.nodes[0].keepDiskFull()()
		stopFilling := c.nodes[1].keepDiskFull()
		defer stopFilling()
		for _, n := range c.nodes {
			if isResumed, err := ResumeWithoutRecords(t.Context(), n.host.client, n.Address); !isResumed {
				t.Fatalf("node=%s has not resumed: error=%v", n.Name, err)
			}
		}
		time.Sleep(5 * time.Second)
		if leader, _ := c.findLeader(0); leader != nil {
			t.Fatalf("node=%s leads; remove K55 from docs/known-issues.md", leader.Name)
		}
		for _, n := range c.nodes {
			c.checkWaitReason(n, WaitForDisks)
			for _, w := range *n.host.waitingReplicas.Load() {
				if expected := c.nodes[0].Name + "," + c.nodes[1].Name; w.FormatAwaitedNames() != expected {
					t.Errorf("node=%s has awaited_nodes=%s, expected %s", n.Name, w.FormatAwaitedNames(), expected)
				}
			}
		}
		stopFilling()
		c.waitForRead()
		c.isStoreDown.Store(false)
	})
}

// One member never stores the restart, and crashes. It then is the only node that reads the commit records.
func TestMemberThatHasNotStoredARestartReportsTheRollback(t *testing.T) {
	for nodeIndex := range 3 {
		runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
			member := c.nodes[nodeIndex]
			c.rollBackDuringOutage(2)
			isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, c.getOtherNodes(member)...)
			c.startNodes(c.nodes...)
			member.blockCheckpoints()
			c.resumeWithoutRecords(c.nodes...)
			c.writeToAllGroups(1, 64)
			c.cutPowerOfNodes(member)
			c.startNodesWithoutRecords(member)
			c.writeToAllGroups(1, 64)
			c.isStoreDown.Store(false)
			c.waitUntil("the member fails", 10*time.Second, func() bool { return hasFatalError(member) })
			isUnreadable.Store(false)
			c.checkLateRollbackReport()
		})
	}
}
