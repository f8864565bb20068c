package backup_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func (c *testCluster) restoreWithConfig(manifest *backup.Manifest, editConfig func(*node.LogConfig)) *testCluster {
	c.t.Helper()
	destination := objectstore.NewMemory()
	_, err := backup.Restore(c.t.Context(), c.Store, destination, manifest, backup.FailOnDamage)
	requireNoError(c.t, err)
	return startCluster(c.t, destination, backup.Policy{}, editConfig)
}

func TestRestoredClusterKeepsBlobsWhoseIDsItsSourceHadBorrowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deletionDelay = time.Minute
		editConfig := func(config *node.LogConfig) {
			config.Policy.DeletionDelay, config.Policy.PurgeAge = deletionDelay, 10*time.Minute
		}
		fillCluster := func(c *testCluster, prefix string) {
			c.setShardCount(6)
			c.waitForSlots(func() { time.Sleep(time.Second) })
			for index := range 48 {
				c.writeRecords(fmt.Sprint(prefix, index), 0, 3, "document")
			}
			time.Sleep(2 * time.Second)
		}
		source := startCluster(t, nil, backup.Policy{}, editConfig)
		fillCluster(source, "old-")
		restored := source.restoreWithConfig(new(source.createBackup(time.Hour)), editConfig)
		for _, name := range source.Names {
			source.CrashNode(name) // An idle cluster would slow the test.
		}
		startTime := time.Now()
		fillCluster(restored, "new-")
		// The blobs of the added shards reach the founding ones by way of other shards.
		for _, shardCount := range []int{3, 1} {
			restored.setShardCount(shardCount)
			restored.waitForSlots(func() { time.Sleep(time.Second) })
		}
		if elapsed := time.Since(startTime); elapsed >= deletionDelay {
			t.Fatalf("the moves took %s, expected less than deletion_delay=%s", elapsed, deletionDelay)
		}
		time.Sleep(3 * deletionDelay)
		if report := restored.checkCluster(restored.Store); report.GetError() != nil || report.CollectionCount != 96 {
			t.Fatalf("collection_count=%d, error=%v", report.CollectionCount, report.GetError())
		}
	})
}

func TestBackupWithFrozenSlotsRestoresEveryCollection(t *testing.T) {
	for _, hasTails := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var isFrozen atomic.Bool
			source := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
				if hasTails {
					config.Policy.FlushAge = time.Hour
				}
				config.Policy.OnMoveStep = func(step policy.MoveStep) {
					if step == policy.MoveStepFrozen && isFrozen.CompareAndSwap(false, true) {
						time.Sleep(8 * time.Second)
					}
				}
			})
			for index := range 12 {
				source.writeRecords(fmt.Sprint("notes-", index), 0, 3, "document")
			}
			time.Sleep(3 * time.Second)
			expected := source.readDatabase()
			order := shardproto.MoveOrder{Slots: slottable.ListFoundingRuns(3, 1)[0].GetRange(), Target: 2}
			_, err := shardclient.NewClient(source.backups.Log).OrderMove(t.Context(), 1, order)
			requireNoError(t, err)
			nodetest.WaitUntil(t, "the slots are frozen", isFrozen.Load)
			// The creations in the frozen slots reach only the catalog.
			for index := range 12 {
				go func() {
					_, _ = source.api.SendRequest(t.Context(), http.MethodPost, nodetest.DefaultCollectionsPath, object{"name": fmt.Sprint("new-", index)}, nil)
				}()
			}
			time.Sleep(time.Second)
			manifest := source.createBackup(time.Hour)
			if manifest.Slots.HasMoves() {
				t.Fatalf("slots=%v, expected a backup during the first move", manifest.Slots)
			}
			source.requireIntactBackups(manifest)
			image, err := backup.LoadTenantImage(t.Context(), source.Store, &manifest, backup.Selection{Tenant: tenant.DefaultName})
			requireNoError(t, err)
			if image.Close(); len(image.Collections) != 24 {
				t.Errorf("the tenant has collection_count=%d, expected 24", len(image.Collections))
			}
			restored := source.restoreBackup(manifest.ID)
			for index := range 12 {
				restored.writeRecords(fmt.Sprint("new-", index), 0, 1, "document")
				restored.deleteCollection(fmt.Sprint("new-", index))
			}
			restored.requireDatabase(expected)
		})
	}
}

func TestVerifyFailsWhereRestoreFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) { config.Policy.FlushAge = time.Hour })
		for index := range 12 {
			source.writeRecords(fmt.Sprint("notes-", index), 0, 3, "document")
		}
		manifest := source.createBackup(time.Hour)
		time.Sleep(3 * time.Second)
		requireOutcome := func(name string, checked *backup.Manifest, expected errcode.Code) {
			_, verifyErr := backup.Verify(t.Context(), source.Store, checked)
			_, restoreErr := backup.Restore(t.Context(), source.Store, objectstore.NewMemory(), checked, backup.FailOnDamage)
			if errcode.GetCode(verifyErr) != expected || errcode.GetCode(restoreErr) != expected {
				t.Errorf("%s: verify_error=%v, restore_error=%v, expected code=%d", name, verifyErr, restoreErr, expected)
			}
		}
		segmentKeys := source.listKeys("segments/")
		if requireOutcome("intact", &manifest, errcode.OK); len(source.listKeys("segments/")) != len(segmentKeys) {
			t.Error("the verification has written a segment")
		}
		// The file has a valid checksum, and lacks the shard's uncompacted records.
		mismatched := manifest
		mismatched.Checkpoints = append([]backup.Checkpoint{}, manifest.Checkpoints...)
		mismatched.Checkpoints[1].Entries = manifest.Checkpoints[0].Entries
		requireOutcome("log of another shard", &mismatched, errcode.Corruption)
		keys := source.listKeys("api-keys/")
		for _, key := range keys {
			source.flipByte(key)
		}
		requireOutcome(fmt.Sprint("damaged ", keys), &manifest, errcode.Corruption)
	})
}

func TestRestoredClusterPurgesDeletedTenantAfterItsRemainingRecycleAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		editConfig := func(config *node.LogConfig) { config.Policy.RecycleAge = 30 * time.Second }
		source := startCluster(t, nil, backup.Policy{}, editConfig)
		source.createTenantWithRecord("deleted")
		time.Sleep(time.Minute)
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/deleted", nil, nil)
		time.Sleep(15 * time.Second)
		restored := source.restoreWithConfig(new(source.createBackup(time.Hour)), editConfig)
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(11 * time.Second)
			var entries []object
			if restored.api.RequireSuccess(t, http.MethodGet, "/deleted_tenants", nil, &entries); len(entries) != expectedCount {
				t.Fatalf("deleted_tenants=%v, expected entry_count=%d", entries, expectedCount)
			}
		}
	})
}

func TestDowntimeOfTheSourceDoesNotAgeADeletedTenantInItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		editConfig := func(config *node.LogConfig) { config.Policy.RecycleAge = time.Minute }
		source := startCluster(t, nil, backup.Policy{}, editConfig)
		source.createTenantWithRecord("deleted")
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/deleted", nil, nil)
		for _, name := range logNodeNames {
			source.CrashNode(name)
		}
		time.Sleep(time.Minute)
		source.StartNodes(logNodeNames...)
		source.WaitUntilReady()
		restored := source.restoreWithConfig(new(source.createBackup(time.Hour)), editConfig)
		time.Sleep(10 * time.Second)
		var entries []object
		if restored.api.RequireSuccess(t, http.MethodGet, "/deleted_tenants", nil, &entries); len(entries) != 1 {
			t.Errorf("deleted_tenants=%v, expected the entry of the source", entries)
		}
	})
}
