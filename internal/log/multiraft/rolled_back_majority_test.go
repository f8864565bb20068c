package multiraft

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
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

// One disk is rolled back, and the record of another node has the entry of a receipt that its log never had.
func TestRecordedReceiptIsNoEvidenceOfARollback(t *testing.T) {
	for _, test := range []struct{ hasSyncedEntryAtReceipt, hasSyncedEntryAtRestart bool }{{false, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, hasSyncedEntry := newCluster(t, 3, 3, 1), test.hasSyncedEntryAtReceipt
				c.adjustConfig = func(config *Config) {
					if !hasSyncedEntry {
						config.Store = earlierRecordStore{config.Store}
					}
				}
				c.startNodes(c.nodes...)
				c.writeToAllGroups(1, 64)
				c.checkConvergence()
				restoreEarlierDisk := copyDisks(c.nodes[1])
				c.stopNode(c.nodes[0])
				c.writeToAllGroups(1, 64)
				time.Sleep(3 * rollback.UploadInterval)
				var receipt rollback.Receipt
				_, leader := c.waitForLeader(0)
				leader.replica.session.runLocked(func() { receipt = leader.replica.captureReceipt() })
				c.cutPowerOfNodes(c.nodes[1:]...)

				c.startNodes(c.nodes[0])
				recorder := c.nodes[0].host.session.Load().guard.Load().recorder
				recorder.ReportRefusedReceipt(0, receipt, func(logPosition) bool { return false })
				c.waitUntil("the receipt is recorded", time.Minute, recorder.IsRecording)
				c.cutPowerOfNodes(c.nodes[0])

				restoreEarlierDisk()
				hasSyncedEntry = test.hasSyncedEntryAtRestart
				c.startNodes(c.nodes...)
				c.writeToAllGroups(1, 64)
				c.checkConvergence()
			})
		})
	}
}

// earlierRecordStore writes commit records without Point.SyncedEntry, as releases up to 7af6b8b do.
type earlierRecordStore struct{ objectstore.Store }

func (s earlierRecordStore) PutObject(ctx context.Context, key string, data []byte) error {
	return s.Store.PutObject(ctx, key, removeSyncedEntries(key, data))
}

func (s earlierRecordStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	return s.Store.PutObjectIfMatch(ctx, key, removeSyncedEntries(key, data), expected)
}

// removeSyncedEntries returns data unchanged unless key is that of a commit record.
func removeSyncedEntries(key string, data []byte) []byte {
	if !strings.HasPrefix(key, rollback.RecordKeyPrefix) {
		return data
	}
	var record struct {
		Version  int
		Points   cbor.RawMessage
		ID       uint64
		Checksum uint32
	}
	var points rollback.Points
	if err := errors.Join(wire.Unmarshal(data, &record), wire.Unmarshal(record.Points, &points)); err != nil {
		panic(fmt.Errorf("decode commit record key=%q: %w", key, err))
	}
	for shard, point := range points {
		point.SyncedEntry, point.PreviousSyncedEntry = logPosition{}, logPosition{}
		points[shard] = point
	}
	record.Points = wire.Marshal(points)
	record.Checksum = wire.ComputeChecksum(append(wire.AppendUint64(nil, record.ID), record.Points...))
	return wire.Marshal(record)
}

// The third node is down while the losses of other groups are accepted.
func TestHistoriesKeepTheRolledBackMajorityOfAnOmittedGroup(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		restoreEarlierDisks := copyDisks(c.nodes[:2]...)
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		c.cutPowerOfNodes(c.nodes[2])
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(c.nodes[:2]...)
		c.isStoreDown.Store(false)
		restoreEarlierDisks()
		c.startNodes(c.nodes[:2]...)
		for range 2 {
			c.announceHistory(1)
			time.Sleep(2 * rollback.UploadInterval)
		}
		c.startNodes(c.nodes[2])
		c.checkNoWriteSucceeds()
		for _, n := range c.nodes {
			c.checkWaitReason(n, WaitForLostEntries)
		}
		c.announceHistory(0)
		c.writeToAllGroups(1, 64)
	})
}

// heldListingStore delays each listing until release is closed.
type heldListingStore struct {
	objectstore.Store
	release chan struct{}
}

func (s heldListingStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]objectstore.Object, error) {
	select {
	case <-s.release:
	case <-ctx.Done():
	}
	return s.Store.ListObjects(ctx, prefix, startAfter, limit)
}

// An intact member answers a poll, commits further entries and becomes silent, all before the polling node has read the
// records. The only other holder of those entries is then rolled back.
func TestAnswerThatPrecedesTheRecordsIsNoEvidenceOfARollback(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		polling, rolledBack, intact := c.nodes[0], c.nodes[1], c.nodes[2]
		restoreEarlierDisk := copyDisks(rolledBack)
		c.stopNode(polling)
		c.writeToAllGroups(1, 64)
		release := make(chan struct{})
		c.adjustConfig = func(config *Config) { config.Store = heldListingStore{config.Store, release} }
		c.startNodes(polling)
		time.Sleep(rollback.UploadInterval)
		c.network.Block(intact.Address, polling.Address)
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * rollback.UploadInterval)
		c.cutPowerOfNodes(rolledBack)
		restoreEarlierDisk()
		close(release)
		c.startNodes(rolledBack)
		for endTime := time.Now().Add(2 * time.Second); time.Now().Before(endTime); time.Sleep(tickInterval) {
			if polling.host.isRollbackReported() {
				t.Fatal("the polling node reports the rollback of a majority, although only one disk was rolled back")
			}
		}
		c.network.Heal()
		c.writeToAllGroups(1, 64)
		time.Sleep(time.Second)
		c.checkHasRollback(false, c.nodes...)
	})
}
