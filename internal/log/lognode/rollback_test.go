package lognode_test

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/objectstoretest"
)

// loseUnrecordedWrite returns a stopped cluster whose disks and commit records lack the last write of its Client.
func loseUnrecordedWrite(t *testing.T) (*testCluster, objectstore.Store) {
	store := &objectstoretest.RevocableStore{Store: objectstore.NewMemory()}
	disks := map[string]*vfs.MemFS{"log-0": vfs.NewCrashableMem(), "log-1": vfs.NewCrashableMem(), "log-2": vfs.NewCrashableMem()}
	cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
		config.FS, config.ObjectStore = disks[config.Name], store
	}})
	time.Sleep(5 * time.Second)
	cluster.appendValue("kept")
	time.Sleep(time.Second)
	store.IsRevoked.Store(true)
	images := map[string]*vfs.MemFS{}
	for name, disk := range disks {
		images[name] = disk.CrashClone(vfs.CrashCloneCfg{})
	}
	cluster.appendValue("lost")
	for index := range 3 {
		cluster.CrashNode(index)
	}
	disks = images
	store.IsRevoked.Store(false)
	return cluster, store
}

func (c *testCluster) restartAllNodes() {
	for index := range 3 {
		c.CrashNode(index)
	}
	for index := range 3 {
		c.StartNode(index)
	}
}

func checkShardUnavailable(t *testing.T, client statemachine.Client) {
	t.Helper()
	_, err := client.Read(t.Context(), getAddress(dataShard, kindList), nil)
	checkCode(t, err, errcode.Unavailable)
}

func TestReceiptOfAClientStopsARolledBackShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := loseUnrecordedWrite(t)
		cluster.restartAllNodes()
		// The new history passes the lost index and is uploaded before the client returns.
		otherClient := cluster.NewClient("other")
		for range 10 {
			if _, err := otherClient.Propose(t.Context(), getAddress(dataShard, kindClear), nil); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		checkShardUnavailable(t, cluster.Client)
		if err := cluster.GetNode(0).Err(); err == nil || !strings.Contains(err.Error(), "has lost committed writes") {
			t.Errorf("node error=%v, expected the remedy for a rollback", err)
		}
		cluster.Client.Close()
		cluster.restartAllNodes()
		checkShardUnavailable(t, otherClient)
	})
}

func TestNewHistoryVoidsReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, store := loseUnrecordedWrite(t)
		_, err := rollback.StartHistory(t.Context(), store, slog.Default(), rollback.AcceptAllLosses)
		checkCode(t, err, errcode.OK)
		cluster.restartAllNodes()
		cluster.checkValues("kept")
		cluster.appendValue("later")
		cluster.restartAllNodes()
		cluster.checkValues("kept", "later")
	})
}

func TestHistoriesKeepTheReceiptsOfAnOmittedShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, store := loseUnrecordedWrite(t)
		startHistory := func(acceptedShard statemachine.ShardID) {
			isLossAccepted := func(shard statemachine.ShardID) bool { return shard == acceptedShard }
			_, err := rollback.StartHistory(t.Context(), store, slog.Default(), isLossAccepted)
			checkCode(t, err, errcode.OK)
		}
		startHistory(statemachine.SystemShard)
		startHistory(statemachine.SystemShard)
		cluster.restartAllNodes()
		checkShardUnavailable(t, cluster.Client)
		// The second history must not make the receipt valid again.
		startHistory(dataShard)
		startHistory(statemachine.SystemShard)
		cluster.restartAllNodes()
		cluster.checkValues("kept")
	})
}

func TestSynchronousCommitRecordsCoverEveryAcknowledgedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &objectstoretest.RevocableStore{Store: objectstore.NewMemory()}
		disks := map[string]*vfs.MemFS{}
		for _, name := range []string{"log-0", "log-1", "log-2"} {
			disks[name] = vfs.NewCrashableMem()
		}
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.FS, config.ObjectStore, config.SyncsCommitRecords = disks[config.Name], store, true
		}})
		time.Sleep(5 * time.Second)

		store.IsRevoked.Store(true)
		_, err := cluster.Client.Propose(t.Context(), getAddress(dataShard, kindClear), nil)
		checkCode(t, err, errcode.UnknownOutcome)
		cluster.checkValues()
		time.AfterFunc(2*time.Second, func() { store.IsRevoked.Store(false) })
		cluster.appendValue("after a short outage")

		images := map[string]*vfs.MemFS{}
		for name, disk := range disks {
			images[name] = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		startTime := time.Now()
		cluster.appendValue("lost")
		if duration := time.Since(startTime); duration >= rollback.UploadInterval/5 {
			t.Errorf("a write took %v, expected no wait for the next periodic upload", duration)
		}
		store.IsRevoked.Store(true)
		cluster.Client.Close()
		for index := range 3 {
			cluster.CrashNode(index)
		}
		disks = images
		store.IsRevoked.Store(false)
		cluster.restartAllNodes()
		checkShardUnavailable(t, cluster.NewClient("without-receipts"))
	})
}
