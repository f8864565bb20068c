package multiraft

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// checkRollbackFailure requires that nodes fail with the remedy for a rollback, and that a restart of the cluster does not end the outage.
func (c *testCluster) checkRollbackFailure(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.waitUntil("the node fails", 5*time.Second, func() bool { return len(n.fatalErrors) > 0 })
		if err := <-n.fatalErrors; !strings.Contains(err.Error(), rollbackRemedy) {
			c.t.Errorf("fatal error=%v, expected the remedy for a rollback", err)
		}
	}
	c.stopAllNodes()
	c.startNodes(c.nodes...)
	c.checkNoWriteSucceeds()
	c.checkWaitReason(nodes[0], WaitForLostEntries)
	c.stopAllNodes()
	c.acceptDataLoss()
	c.startNodes(c.nodes...)
}

func TestLateCommitRecordShowsARollbackAfterElectionsAndTruncation(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		for lostRestartCount := range 3 {
			t.Run(fmt.Sprint(replicaCount, lostRestartCount), func(t *testing.T) {
				runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
					c.checkConvergence()
					restoreDisks := copyDisks(c.nodes...)
					for range lostRestartCount {
						c.stopAllNodes()
						c.startNodes(c.nodes...)
						c.waitForLeader(0)
					}
					c.writeToAllGroups(3, 64)
					time.Sleep(time.Second)
					c.stopAllNodes()
					restoreDisks()
					c.isStoreDown.Store(true)
					for range 2 {
						c.stopAllNodes()
						c.startNodesWithoutRecords(c.nodes...)
						for range 4 {
							c.writeToAllGroups(10, 40<<10)
							c.releasePayloads()
							time.Sleep(time.Second)
						}
					}
					c.isStoreDown.Store(false)
					c.checkRollbackFailure(c.nodes...)
				})
			})
		}
	}
}

// The lost history has the later term if the clock was set back.
func TestLateCommitRecordOfALaterTermDeposesTheLeader(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runCluster(t, replicaCount, replicaCount, 1, func(t *testing.T, c *testCluster) {
			c.checkConvergence()
			c.stopAllNodes()
			record := wire.Marshal(map[string]any{"Version": 1, "Points": rollback.Points{0: {Entry: logPosition{Term: 1 << 50, Index: 1 << 20}}}})
			if _, err := c.store.PutObjectIfMatch(t.Context(), rollback.RecordKeyPrefix+"other/record", record, ""); err != nil {
				t.Fatal(err)
			}
			c.isStoreDown.Store(true)
			c.startNodesWithoutRecords(c.nodes...)
			c.waitForLeader(0)
			c.isStoreDown.Store(false)
			time.Sleep(2 * rollback.UploadInterval)
			c.checkNoWriteSucceeds()
			c.checkWaitReason(c.nodes[0], WaitForLostEntries)
			c.stopAllNodes()
			c.acceptDataLoss()
			c.startNodes(c.nodes...)
		})
	}
}

// The second disk is rolled back after it has answered the poll of the first, which receives no entries.
func TestReceiptOfAPollShowsConsecutiveRollbacks(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		time.Sleep(2 * rollback.UploadInterval)
		leader, _ := c.waitForLeader(0)
		follower, absent := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
		c.isStoreDown.Store(true)
		c.cutPowerOfNodes(absent)
		restoreLeader, restoreFollower := copyDisks(leader), copyDisks(follower)
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(follower)
		restoreFollower()
		c.startNodes(follower)
		time.Sleep(time.Second)
		c.cutPowerOfNodes(leader)
		restoreLeader()
		c.startNodes(leader, absent)
		c.isStoreDown.Store(false)
		c.checkRollbackFailure(follower, leader, absent)
	})
}

// corruptingStore flips one bit in the first response for a commit record.
type corruptingStore struct {
	objectstore.Store
	findByteIndex func(data []byte) int
	hasCorrupted  atomic.Bool
}

func (s *corruptingStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	data, tag, err := s.Store.GetObjectWithETag(ctx, key)
	if err == nil && strings.HasPrefix(key, rollback.RecordKeyPrefix) && !s.hasCorrupted.Swap(true) {
		data = slices.Clone(data)
		data[s.findByteIndex(data)] ^= 4
	}
	return data, tag, err
}

func TestOneCorruptResponseHidesNoRollback(t *testing.T) {
	for _, field := range []string{"Version", "Index"} {
		t.Run(field, func(t *testing.T) {
			runCluster(t, 1, 1, 1, func(_ *testing.T, c *testCluster) {
				restoreDisks := copyDisks(c.nodes...)
				c.writeToAllGroups(1, 64)
				c.stopAllNodes()
				restoreDisks()
				c.store = &corruptingStore{Store: c.store, findByteIndex: func(data []byte) int { return strings.Index(string(data), field) + len(field) }}
				c.startNodes(c.nodes...)
				c.checkNoWriteSucceeds()
				c.stopAllNodes()
				c.acceptDataLoss()
				c.startNodes(c.nodes...)
			})
		})
	}
}

func (n *testNode) captureReceipt() (receipt rollback.Receipt) {
	s := n.host.session.Load()
	s.runLocked(func() { receipt = s.replicas[0].captureReceipt() })
	return receipt
}

// loseWriteOfAnOutage restarts an only node without the object store, and returns the receipt of a write that it then rolls back.
func (c *testCluster) loseWriteOfAnOutage() rollback.Receipt {
	time.Sleep(2 * rollback.UploadInterval)
	c.stopAllNodes()
	restoreDisks := copyDisks(c.nodes...)
	c.isStoreDown.Store(true)
	c.startNodesWithoutRecords(c.nodes...)
	c.writeToAllGroups(3, 64)
	receipt := c.nodes[0].captureReceipt()
	c.stopAllNodes()
	restoreDisks()
	c.isStoreDown.Store(false)
	return receipt
}

// readOnlyStore refuses uploads until isWritable is set.
type readOnlyStore struct {
	objectstore.Store
	isWritable atomic.Bool
}

func (s *readOnlyStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if !s.isWritable.Load() {
		return "", fmt.Errorf("upload of key=%q is refused", key)
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

func TestReceiptOfAStartWithoutTheStoreStopsTheNodeAfterItsUpload(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		receipt, store := c.loseWriteOfAnOutage(), &readOnlyStore{Store: c.store}
		c.store = store
		c.startNodes(c.nodes...)
		if _, leader := c.waitForLeader(0); leader.replica.CheckReceipt(receipt) {
			t.Fatalf("the leader accepted receipt=%+v of a lost entry", receipt)
		}
		if time.Sleep(5 * time.Second); len(c.nodes[0].fatalErrors) > 0 {
			t.Fatal("the node failed before it had uploaded the lost entry")
		}
		store.isWritable.Store(true)
		c.checkRollbackFailure(c.nodes...)
	})
}

func TestRestartsFromATermAheadOfTheClockTakeDifferentTerms(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		s := c.nodes[0].host.session.Load()
		s.runLocked(func() { s.replicas[0].becomeFollower(uint64(time.Now().Add(time.Hour).UnixMilli())) })
		time.Sleep(2 * time.Second)
		terms := map[uint64]bool{}
		for range 3 {
			terms[c.loseWriteOfAnOutage().Term] = true
		}
		if len(terms) == 1 {
			t.Errorf("three starts from one disk had terms=%v, expected different ones", terms)
		}
		c.acceptDataLoss()
		c.startNodes(c.nodes...)
	})
}

func TestReplicaOfARolledBackHistoryDoesNotOverwriteTheLatestDisks(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
				c.checkConvergence()
				majority, minority := c.nodes[:replicaCount/2+1], c.nodes[replicaCount/2+1:]
				c.cutPowerOfNodes(minority...)
				c.writeToAllGroups(1, 64)
				time.Sleep(2 * rollback.UploadInterval)
				c.isStoreDown.Store(true)
				restoreEarlierDisks := copyDisks(majority...)
				c.writeToAllGroups(1, 64)
				c.cutPowerOfNodes(majority...)
				restoreLatestDisks := copyDisks(majority...)
				restoreEarlierDisks()
				c.startNodesWithoutRecords(c.nodes...)
				c.waitForLeader(0)
				time.Sleep(3 * heartbeatTicks * tickInterval)
				c.cutPowerOfNodes(c.nodes...)
				restoreLatestDisks()
				c.isStoreDown.Store(false)
				for range 2 { // A start must not erase the evidence.
					c.startNodes(c.nodes...)
					c.checkNoWriteSucceeds()
					c.checkWaitReason(minority[0], WaitForLostEntries)
					c.stopAllNodes()
				}
				for _, n := range minority {
					n.disk = waltest.NewDisk()
				}
				c.startNodes(c.nodes...)
				c.checkConvergence()
			})
		})
	}
}

func TestReplicaThatRanDuringARollbackDoesNotOverwriteTheLatestDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		c.adjustConfig = func(config *Config) { config.CheckpointInterval = time.Hour }
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.checkConvergence()
		majority, isolated := c.nodes[:2], c.nodes[2]
		c.network.Isolate(isolated.Address)
		time.Sleep(4 * electionTicks * tickInterval)
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		restoreEarlierDisks := copyDisks(majority...)
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(majority...)
		restoreLatestDisks := copyDisks(majority...)
		restoreEarlierDisks()
		c.network.Heal()
		c.startNodesWithoutRecords(majority...)
		c.waitForLeader(0)
		time.Sleep(electionTicks * tickInterval)
		c.cutPowerOfNodes(c.nodes...)
		restoreLatestDisks()
		c.isStoreDown.Store(false)
		c.acceptDataLoss() // This alone must not end the outage.
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		c.checkWaitReason(isolated, WaitForLostEntries)
		c.stopAllNodes()
		isolated.disk = waltest.NewDisk()
		c.startNodes(c.nodes...)
		c.checkConvergence()
	})
}

func TestLogStatusAssumesARollbackUntilTheCommitRecordsAreRead(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		c.stopAllNodes()
		c.isStoreDown.Store(true)
		c.startNodesWithoutRecords(c.nodes...)
		_, leader := c.waitForLeader(0)
		if !leader.replica.GetLogStatus().HasRollback {
			t.Error("HasRollback=false with unread commit records, expected true")
		}
		c.isStoreDown.Store(false)
		c.waitUntil("HasRollback is false", 2*rollback.UploadInterval, func() bool { return !leader.replica.GetLogStatus().HasRollback })
	})
}

func TestLateCommitRecordShowsARollbackAfterManyElections(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		restoreDisks := copyDisks(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.stopAllNodes()
		restoreDisks()
		c.isStoreDown.Store(true)
		c.startNodesWithoutRecords(c.nodes...)
		for range rollback.MaxTermChangeCount + 1 {
			c.writeToAllGroups(2, 40<<10)
			c.releasePayloads()
			_, leader := c.waitForLeader(0)
			leader.replica.session.runLocked(func() { leader.replica.becomeFollower(leader.replica.term + 1) })
			time.Sleep(time.Second)
		}
		c.isStoreDown.Store(false)
		c.checkRollbackFailure(c.nodes...)
	})
}
