package backup_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (c *testCluster) setShardCount(shardCount int) {
	requireNoError(c.t, membership.NewClient(c.backups.Log).SetShardCount(c.t.Context(), shardCount))
}

// waitForSlots calls check until no slot is due to move.
func (c *testCluster) waitForSlots(check func()) {
	nodetest.WaitUntil(c.t, "all slots have moved", func() bool {
		check()
		status, err := membership.NewClient(c.backups.Log).GetStatus(c.t.Context())
		return err == nil && len(status.Resharding.PendingMoves) == 0
	})
}

func (c *testCluster) readDefaultUsage() (usage struct {
	CollectionCount int `json:"collection_count"`
	RecordsWritten  int `json:"records_written"`
}) {
	c.api.RequireSuccess(c.t, http.MethodGet, "/tenants/default_tenant/usage", nil, &usage)
	return usage
}

func TestBackupsDuringAndAfterSlotMovesRestoreEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const collectionCount = 16
		source := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
			config.Policy.PurgeAge = 20 * time.Second
			config.Policy.OnMoveStep = func(policy.MoveStep) { time.Sleep(200 * time.Millisecond) }
		})
		writeAll := func(version string) {
			for index := range collectionCount {
				source.writeRecords(fmt.Sprint("notes-", index), index, index+5, version)
			}
		}
		writeAll("flushed")
		time.Sleep(2 * time.Second)
		source.api.RequireSuccess(t, http.MethodPost, source.api.GetOrCreateCollection(t, "notes-0")+"/fork", object{"new_name": "fork"}, nil)
		restoreNewBackup := func() *testCluster {
			expected, usage := source.readDatabase(), source.readDefaultUsage()
			manifest := source.createBackup(time.Hour)
			restored := source.restoreBackup(manifest.ID)
			requireNoError(t, source.backups.DeleteBackup(t.Context(), manifest.ID))
			if restored.requireDatabase(expected); restored.readDefaultUsage() != usage || !manifest.Slots.HasMoves() {
				t.Fatalf("usage=%+v, expected %+v; slots=%v", restored.readDefaultUsage(), usage, manifest.Slots)
			}
			return restored
		}
		source.setShardCount(7)
		nodetest.WaitUntil(t, "a slot has moved", func() bool {
			table, err := shardclient.NewClient(source.backups.Log).ReadCurrentTable(t.Context())
			return err == nil && table.HasMoves()
		})
		for first := restoreNewBackup(); len(first.Names) > 0; first.Names = first.Names[1:] {
			first.CrashNode(first.Names[0]) // An idle cluster would slow the test.
		}
		usage := source.readDefaultUsage()
		source.waitForSlots(func() {
			time.Sleep(100 * time.Millisecond)
			report := source.checkCluster(source.Store)
			if source.readDefaultUsage() != usage || report.CollectionCount < usage.CollectionCount || report.GetError() != nil {
				t.Fatalf("usage=%+v and report=%+v, expected %+v", source.readDefaultUsage(), report, usage)
			}
		})
		writeAll("in the tail")
		restored, expected := restoreNewBackup(), source.readDatabase()
		// The shards that the restored cluster adds use their prefixes again.
		restored.setShardCount(5)
		source.setShardCount(2)
		for _, cluster := range []*testCluster{restored, source} {
			cluster.waitForSlots(func() { time.Sleep(time.Second) })
			cluster.requireDatabase(expected)
			if report := cluster.checkCluster(cluster.Store); report.GetError() != nil || report.CollectionCount != collectionCount+1 {
				t.Fatalf("report=%+v", report)
			}
			for name := range expected {
				cluster.api.DeletePermanently(t, nodetest.DefaultCollectionsPath+"/"+name)
			}
		}
		nodetest.WaitUntil(t, "every blob is deleted", func() bool {
			return len(source.listKeys(collection.SegmentKeyPrefix))+len(restored.listKeys(collection.SegmentKeyPrefix)) == 0
		})
	})
}

func TestRestoredClusterReturnsToAManualShardCount(t *testing.T) {
	for _, shardCount := range []int{2, 5} {
		synctest.Test(t, func(t *testing.T) {
			source := startCluster(t, nil, backup.Policy{})
			for index := range 6 {
				source.writeRecords(fmt.Sprint("notes-", index), 0, 2, "document")
			}
			source.setShardCount(shardCount)
			source.waitForSlots(func() { time.Sleep(time.Second) })
			restored := source.restoreBackup(source.createBackup(time.Hour).ID)
			restored.waitForSlots(func() { time.Sleep(time.Second) })
			table, err := shardclient.NewClient(restored.backups.Log).ReadCurrentTable(t.Context())
			if requireNoError(t, err); len(table.ListOwners()) != shardCount {
				t.Errorf("owners=%v, expected shard_count=%d", table.ListOwners(), shardCount)
			}
			restored.requireDatabase(source.readDatabase())
		})
	}
}

func TestRollbackToBeforeReshardingLeavesNoMoveAndNoBlobBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Binary)
		writeAll := func(document string) {
			for index := range 8 {
				c.writeRecords(fmt.Sprint("notes-", index), 0, 2, document)
			}
		}
		for index := range 8 {
			c.api.GetOrCreateCollection(t, fmt.Sprint("notes-", index))
		}
		expected := c.readDatabase()
		time.Sleep(6 * time.Second)
		earlierDisks := c.disks.cloneDisks()
		c.setShardCount(24)
		c.waitForSlots(func() { time.Sleep(time.Second) })
		writeAll("lost")
		time.Sleep(2 * time.Second)
		lostKeys := c.listKeys(collection.SegmentKeyPrefix)

		// The query node keeps running, with the slots of the lost history.
		c.acceptRollback(earlierDisks)
		nodetest.WaitUntil(t, "the lost shards exist again", func() bool {
			status, _ := c.api.SendRequest(t.Context(), http.MethodGet, nodetest.DefaultCollectionsPath, nil, nil)
			return status != http.StatusServiceUnavailable
		})
		c.requireDatabase(expected)
		writeAll("new")
		nodetest.WaitUntil(t, "the blobs of the lost shards are deleted", func() bool {
			time.Sleep(3 * time.Second)
			c.createBackup(time.Second) // It starts the sweep that ends the new shards' holds of earlier histories.
			return !slices.ContainsFunc(c.listKeys(""), func(key string) bool { return slices.Contains(lostKeys, key) })
		})
	})
}

func TestShardWithoutAMoveRefusesTheCollectionOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := startCluster(t, nil, backup.Policy{}).backups.Log
		other := shardclient.NewClient(log).SelectShard(collection.ID{})%3 + 1
		_, err := shardproto.CallControl[shardproto.Empty](t.Context(), log.Propose, other, shardproto.CommandCreateCollection, shardproto.CollectionSpec{})
		if errcode.GetCode(err) != errcode.Moved {
			t.Errorf("error=%v, expected code=%d", err, errcode.Moved)
		}
	})
}

func TestRollbackOfTheSourcesKeepsTheCollectionsOfIntactTargets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks := logDisks{}
		cluster := nodetest.New(t, nodetest.Options{LogNodeCount: 6, ShardCount: 2, ConfigureLog: func(config *node.LogConfig) {
			config.FS, config.InitialCluster.CellSize = disks[config.Name], 3
			config.Policy = shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}
		}, ConfigureCompactor: func(config *node.CompactorConfig) { config.Compactor.SweepInterval = 100 * time.Millisecond }})
		for _, name := range cluster.Names[:6] {
			disks[name] = vfs.NewCrashableMem()
		}
		cluster.StartNodes(cluster.Names...)
		cluster.WaitUntilReady()
		log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: cluster.Network.GetHost("operator")})
		requireNoError(t, err)
		defer log.Close()
		c := &testCluster{Cluster: cluster, t: t, api: cluster.GetAPI(0), backups: backup.Cluster{Log: log}}
		writeAll := func(start int) {
			for index := range 8 {
				c.writeRecords(fmt.Sprint("notes-", index), start, start+1, "document")
			}
		}
		writeAll(0)
		time.Sleep(6 * time.Second)
		earlierDisks := disks.cloneDisks()
		writeAll(1)
		time.Sleep(10 * time.Second) // The merges end, so the target keeps these blobs.
		c.setShardCount(1)
		c.waitForSlots(func() { time.Sleep(time.Second) })
		status, err := membership.NewClient(log).GetStatus(t.Context())
		requireNoError(t, err)

		sourceNames := status.Shards[2].Replicas
		for _, name := range sourceNames {
			c.CrashNode(name)
			disks[name] = earlierDisks[name]
		}
		_, err = rollback.StartHistory(t.Context(), c.Store, slog.Default(), rollback.AcceptAllLosses)
		requireNoError(t, err)
		c.StartNodes(sourceNames...)
		// A new client asks the founding shard first.
		for _, info := range c.scanShard(1) {
			tail, err := shardclient.NewClient(struct{ statemachine.Client }{log}).ReadTail(t.Context(), shardproto.TailRequest{Reference: info.Reference, OmitBatches: true})
			if err != nil || tail.HeadOffset != 2 {
				t.Fatalf("head_offset=%d, expected 2; error=%v", tail.HeadOffset, err)
			}
		}
		requireNoError(t, shardclient.NewClient(log).ReleaseHolds(t.Context(), 2, shardproto.GetHistoryHoldID(1)))
		time.Sleep(10 * time.Second)
		if report := c.checkCluster(c.Store); report.GetError() != nil || report.CollectionCount != 8 {
			t.Fatalf("report=%+v", report)
		}
	})
}

func (c *testCluster) scanShard(shardID statemachine.ShardID) []shardproto.CollectionInfo {
	infos, err := shardclient.NewClient(c.backups.Log).ScanCollections(c.t.Context(), shardID, collection.ID{}, 100)
	requireNoError(c.t, err)
	return infos
}
