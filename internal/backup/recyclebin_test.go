package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	acmeDatabasePath = "/tenants/acme/databases/main"
	acmeRecordCount  = 12
)

// binPaths has a deleted path and the path of its bin, from the inside out.
var binPaths = [][2]string{
	{acmeDatabasePath + "/collections/notes", acmeDatabasePath + "/deleted_collections"},
	{acmeDatabasePath, "/tenants/acme/deleted_databases"},
	{"/tenants/acme", "/deleted_tenants"},
}

// fillAcmeTenant spreads collections of one record over the shards.
func (c *testCluster) fillAcmeTenant() {
	c.createTenantWithRecord("acme")
	for index := range acmeRecordCount - 1 {
		var created struct{ ID string }
		path := acmeDatabasePath + "/collections"
		c.api.RequireSuccess(c.t, http.MethodPost, path, object{"name": fmt.Sprint("other-", index)}, &created)
		records := object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}
		c.api.RequireSuccess(c.t, http.MethodPost, path+"/"+created.ID+"/add", records, nil)
	}
}

func (c *testCluster) listIDs(path string) (ids []string) {
	c.t.Helper()
	var listed []struct{ ID string }
	c.api.RequireSuccess(c.t, http.MethodGet, path, nil, &listed)
	for _, entry := range listed {
		ids = append(ids, entry.ID)
	}
	return ids
}

func (c *testCluster) restoreAllBinEntries() {
	c.t.Helper()
	for _, paths := range slices.Backward(binPaths) {
		for _, id := range c.listIDs(paths[1]) {
			c.api.RequireSuccess(c.t, http.MethodPost, paths[1]+"/"+id+"/restore", nil, nil)
		}
	}
}

// countAcmeRecords requires that every collection has its record.
func (c *testCluster) countAcmeRecords() int {
	c.t.Helper()
	ids := c.listIDs(acmeDatabasePath + "/collections")
	for _, id := range ids {
		if recordIDs := c.api.GetIDs(c.t, acmeDatabasePath+"/collections/"+id); len(recordIDs) != 1 {
			c.t.Errorf("collection_id=%s has ids=%v, expected one", id, recordIDs)
		}
	}
	return len(ids)
}

func TestDeletionDuringABackupStaysRestorable(t *testing.T) {
	for _, deletedPaths := range [][][2]string{binPaths[:1], binPaths[1:2], binPaths} {
		synctest.Test(t, func(t *testing.T) {
			source := startCluster(t, nil, backup.Policy{})
			source.fillAcmeTenant()
			early := source.createBackup(time.Hour)
			for _, paths := range deletedPaths {
				source.api.RequireSuccess(t, http.MethodDelete, paths[0], nil, nil)
			}
			late := source.createBackup(time.Hour)
			for _, earlyShards := range [][]statemachine.ShardID{{1}, {2, 3}, {2}} {
				restored := source.restoreMixedBackup(early, late, earlyShards...)
				usage, err := shardclient.NewClient(restored.backups.Log).GetTenantUsage(t.Context(), "acme")
				if err != nil || (usage.StoredBytes == 0) != (len(deletedPaths) == len(binPaths)) {
					t.Errorf("deleted_paths=%v: usage=%+v; error = %v", deletedPaths, usage, err)
				}
				restored.restoreAllBinEntries()
				if recordCount := restored.countAcmeRecords(); recordCount != acmeRecordCount {
					t.Errorf("deleted_paths=%v early_shards=%v: record_count=%d", deletedPaths, earlyShards, recordCount)
				}
			}
		})
	}
}

func TestForkDuringABackupIsNeverRestoredEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.fillAcmeTenant()
		early := source.createBackup(time.Hour)
		source.api.RequireSuccess(t, http.MethodDelete, acmeDatabasePath, nil, nil)
		source.restoreAllBinEntries()
		for _, id := range source.listIDs(acmeDatabasePath + "/collections") {
			source.api.RequireSuccess(t, http.MethodPost, acmeDatabasePath+"/collections/"+id+"/fork",
				object{"new_name": id}, nil)
		}
		late := source.createBackup(time.Hour)
		checkedCount := 0
		for earlyShard := 1; earlyShard <= late.GetShardCount(); earlyShard++ {
			restored := source.restoreMixedBackup(early, late, statemachine.ShardID(earlyShard))
			// An early catalog knows only the database that the other checkpoints have purged.
			if len(restored.listIDs("/tenants/acme/databases")) == 0 {
				continue
			}
			checkedCount++
			if recordCount := restored.countAcmeRecords(); recordCount < acmeRecordCount {
				t.Errorf("early_shard=%d: record_count=%d, expected at least %d", earlyShard, recordCount, acmeRecordCount)
			}
		}
		if checkedCount != late.GetShardCount()-1 {
			t.Errorf("backup_count=%d have the database, expected all with a late catalog", checkedCount)
		}
	})
}

// retryWhilePaused repeats a POST until isDone, because a backup may pause forks and restores.
func (c *testCluster) retryWhilePaused(path string, body any, isDone func() bool) {
	for !isDone() {
		_, _ = c.api.SendRequest(c.t.Context(), http.MethodPost, path, body, nil)
		time.Sleep(200 * time.Millisecond)
	}
}

// requireCompleteBackups repeats replaceCollections during concurrent backups, in which each shard in turn is early.
func requireCompleteBackups(t *testing.T, replaceCollections func(source *testCluster)) {
	for _, earlyShard := range []statemachine.ShardID{1, 2, 3} {
		synctest.Test(t, func(t *testing.T) {
			source := startCluster(t, nil, backup.Policy{})
			source.fillAcmeTenant()
			source.backups.Log = interceptedLog{source.backups.Log, func(address statemachine.Address) {
				if address.Shard != earlyShard && address.Shard != statemachine.SystemShard {
					time.Sleep(3 * time.Second)
				}
			}}
			var isStopped atomic.Bool
			var replacements, backups sync.WaitGroup
			replacements.Go(func() {
				for !isStopped.Load() {
					replaceCollections(source)
				}
			})
			var manifests [3]backup.Manifest
			var errs [len(manifests)]error
			for index := range manifests {
				backups.Go(func() { manifests[index], errs[index] = source.backups.CreateBackup(t.Context(), time.Hour) })
				time.Sleep(2 * time.Second)
			}
			backups.Wait()
			isStopped.Store(true)
			endTime := time.Now()
			replacements.Wait()
			requireNoError(t, errors.Join(errs[:]...))
			if elapsed := time.Since(endTime); elapsed > 5*time.Second {
				t.Errorf("the last replacement ended elapsed=%v after the backups", elapsed)
			}
			restored := source.restoreBackup(manifests[0].ID)
			restored.restoreAllBinEntries()
			restored.requireAcmeRecords()
		})
	}
}

// requireAcmeRecords requires the record of each collection of fillAcmeTenant, in it or in its only fork.
func (c *testCluster) requireAcmeRecords() {
	var collections []struct{ Name string }
	c.api.RequireSuccess(c.t, http.MethodGet, acmeDatabasePath+"/collections", nil, &collections)
	names := map[string]bool{}
	for _, listed := range collections {
		names[strings.TrimSuffix(listed.Name, "-fork")] = true
	}
	if c.countAcmeRecords() < acmeRecordCount || len(names) != acmeRecordCount {
		c.t.Errorf("collections=%v, expected name_count=%d", collections, acmeRecordCount)
	}
}

func TestBackupBesideRestoresFromTheBinHasEveryRecord(t *testing.T) {
	for _, paths := range binPaths {
		requireCompleteBackups(t, func(c *testCluster) {
			c.api.RequireSuccess(c.t, http.MethodDelete, paths[0], nil, nil)
			restorePath := paths[1] + "/" + c.listIDs(paths[1])[0] + "/restore"
			c.retryWhilePaused(restorePath, nil, func() bool { return len(c.listIDs(paths[1])) == 0 })
		})
	}
}

func TestBackupHasEachCollectionThatItsForkReplaces(t *testing.T) {
	const path = acmeDatabasePath + "/collections"
	requireCompleteBackups(t, func(c *testCluster) {
		var collections []struct{ ID, Name string }
		c.api.RequireSuccess(c.t, http.MethodGet, path, nil, &collections)
		for _, source := range collections {
			forkName := source.Name + "-fork"
			c.retryWhilePaused(path+"/"+source.ID+"/fork", object{"new_name": forkName}, func() bool {
				return len(c.listIDs(path)) > acmeRecordCount
			})
			names := object{"names": []string{source.Name, forkName}}
			c.api.RequireSuccess(c.t, http.MethodPost, acmeDatabasePath+"/swap_collections", names, nil)
			c.api.DeletePermanently(c.t, path+"/"+forkName)
		}
	})
}

func TestVerificationNamesEveryCollectionOfADamagedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{})
		c.writeRecords("notes", 0, 2, "first")
		time.Sleep(3 * time.Second)
		c.api.RequireSuccess(t, http.MethodPost, c.api.GetOrCreateCollection(t, "notes")+"/fork",
			object{"new_name": "fork"}, nil)
		c.deleteCollection("notes")
		report := c.checkCluster(objectstore.NewMemory())
		if len(report.Damages) != 2 || report.SegmentCount != 1 ||
			report.Damages[0].IsInRecycleBin == report.Damages[1].IsInRecycleBin {
			t.Fatalf("report=%+v, expected one segment of a live and a deleted collection", report)
		}
	})
}
