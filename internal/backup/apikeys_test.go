package backup_test

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestRestoreRevivesNoRevokedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type apiKey struct{ ID, Key string }
		const tenantsPath, keysPath = "/tenants", "/tenants/default_tenant/keys"
		source := startCluster(t, objectstore.NewMemory(), backup.Policy{})
		createKey := func(path string) (key apiKey) {
			source.api.RequireSuccess(t, http.MethodPost, path, object{}, &key)
			return key
		}
		requireStatus := func(cluster *testCluster, expectedStatus int, keys map[string]apiKey) {
			for name, key := range keys {
				api := cluster.api
				api.Key = key.Key
				if status, _ := api.SendRequest(t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != expectedStatus {
					t.Errorf("key=%s: status=%d, expected %d", name, status, expectedStatus)
				}
			}
		}
		source.api.RequireSuccess(t, http.MethodPost, tenantsPath, object{"name": "leaving"}, nil)
		kept, revoked, rotated, deleted := createKey(keysPath), createKey(keysPath), createKey(keysPath), createKey(tenantsPath+"/leaving/keys")
		first := source.createBackup(time.Hour)
		time.Sleep(2 * time.Second)
		source.api.RequireSuccess(t, http.MethodDelete, keysPath+"/"+revoked.ID, nil, nil)
		createKey(keysPath + "/" + rotated.ID + "/rotate")
		source.api.RequireSuccess(t, http.MethodDelete, tenantsPath+"/leaving", nil, nil)
		time.Sleep(2 * time.Second)
		restored := source.restoreBackup(first.ID)
		requireStatus(restored, http.StatusOK, map[string]apiKey{"kept": kept})
		requireStatus(restored, http.StatusUnauthorized, map[string]apiKey{"revoked": revoked, "rotated": rotated, "deleted": deleted})

		// A list that is older than the backup lacks its newest key, and must not remove that.
		staleList, err := source.Store.GetObject(t.Context(), "api-keys/valid")
		requireNoError(t, err)
		newest := createKey(keysPath)
		second := source.createBackup(time.Hour)
		time.Sleep(2 * time.Second)
		requireNoError(t, source.Store.PutObject(t.Context(), "api-keys/valid", staleList))
		requireStatus(source.restoreBackup(second.ID), http.StatusOK, map[string]apiKey{"kept": kept, "newest": newest})
	})
}

func TestRestoreRepeatsLaterSuspensions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, objectstore.NewMemory(), backup.Policy{})
		isSuspended := map[string]bool{"active": false, "keyless": true, "undeleted": true}
		for name := range isSuspended {
			source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": name}, nil)
		}
		source.api.RequireSuccess(t, http.MethodPost, "/tenants/undeleted/keys", object{}, nil)
		created := source.createBackup(time.Hour)
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/undeleted", nil, nil)
		var entries []struct{ ID string }
		source.api.RequireSuccess(t, http.MethodGet, "/deleted_tenants", nil, &entries)
		source.api.RequireSuccess(t, http.MethodPost, "/deleted_tenants/"+entries[0].ID+"/restore", object{"restore_keys": true}, nil)
		for _, name := range []string{"keyless", "undeleted"} {
			source.api.RequireSuccess(t, http.MethodPost, "/tenants/"+name+"/suspend", nil, nil)
		}
		time.Sleep(2 * time.Second)
		restored := source.restoreBackup(created.ID)
		for name, expected := range isSuspended {
			var described struct{ Suspended bool }
			if restored.api.RequireSuccess(t, http.MethodGet, "/tenants/"+name, nil, &described); described.Suspended != expected {
				t.Errorf("tenant=%s has suspended=%t, expected %t", name, described.Suspended, expected)
			}
		}
	})
}

func TestRestoredRecycleBinHasNoKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, objectstore.NewMemory(), backup.Policy{})
		source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "leaving"}, nil)
		source.api.RequireSuccess(t, http.MethodPost, "/tenants/leaving/keys", object{}, nil)
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/leaving", nil, nil)
		restored := source.restoreBackup(source.createBackup(time.Hour).ID)
		var entries, keys []struct{ ID string }
		restored.api.RequireSuccess(t, http.MethodGet, "/deleted_tenants", nil, &entries)
		restored.api.RequireSuccess(t, http.MethodPost, "/deleted_tenants/"+entries[0].ID+"/restore", object{"restore_keys": true}, nil)
		if restored.api.RequireSuccess(t, http.MethodGet, "/tenants/leaving/keys", nil, &keys); len(keys) > 0 {
			t.Errorf("keys=%v, expected none", keys)
		}
	})
}

func TestRestoreKeepsKeyRestrictionsAndSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenantPath = "/tenants/default_tenant"
		source := startCluster(t, objectstore.NewMemory(), backup.Policy{})
		collectionPath := source.api.GetOrCreateCollection(t, "scoped")
		var created object
		source.api.RequireSuccess(t, http.MethodPost, tenantPath+"/keys",
			object{"name": "ci", "database": "default_database", "collection": "scoped", "expires_at": "2100-01-01T00:00:00Z"}, &created)
		source.api.RequireSuccess(t, http.MethodPost, tenantPath+"/suspend", nil, nil)
		restored := source.restoreBackup(source.createBackup(time.Hour).ID)
		scoped := restored.api
		scoped.Key = created["key"].(string)
		requireStatus := func(path string, expectedStatus int) {
			if status, err := scoped.SendRequest(t.Context(), http.MethodGet, path, nil, nil); status != expectedStatus {
				t.Errorf("path=%s: status=%d, expected %d: %v", path, status, expectedStatus, err)
			}
		}
		requireStatus(collectionPath+"/count", http.StatusForbidden)
		restored.api.RequireSuccess(t, http.MethodPost, tenantPath+"/resume", nil, nil)
		requireStatus(collectionPath+"/count", http.StatusOK)
		requireStatus(tenantPath+"/databases", http.StatusForbidden)
		var keys []object
		delete(created, "key")
		if restored.api.RequireSuccess(t, http.MethodGet, tenantPath+"/keys", nil, &keys); len(keys) != 1 || !maps.Equal(keys[0], created) {
			t.Errorf("keys=%v, expected %v", keys, created)
		}
	})
}

func TestAcceptedLossRevivesNoKeyAndDropsNoneOfANewerBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keysPath = "/tenants/default_tenant/keys"
		var revoked, lost struct{ ID, Key string }
		source := startRollbackCluster(t, nil, version.Binary)
		requireStatus := func(cluster *testCluster, key string, expectedStatus int) {
			t.Helper()
			api := cluster.api
			api.Key = key
			if status, err := api.SendRequest(t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != expectedStatus {
				t.Errorf("status=%d error=%v, expected %d", status, err, expectedStatus)
			}
		}
		source.api.RequireSuccess(t, http.MethodPost, keysPath, object{}, &revoked)
		older := source.createBackup(time.Hour)
		time.Sleep(2 * time.Second)
		earlierDisks := source.disks.cloneDisks()
		source.api.RequireSuccess(t, http.MethodPost, keysPath, object{}, &lost)
		source.api.RequireSuccess(t, http.MethodDelete, keysPath+"/"+revoked.ID, nil, nil)
		newer := source.createBackup(time.Hour)
		source.acceptRollback(earlierDisks)
		time.Sleep(10 * time.Second)
		requireStatus(source.testCluster, revoked.Key, http.StatusUnauthorized)
		requireStatus(source.restoreBackup(older.ID), revoked.Key, http.StatusUnauthorized)
		requireStatus(source.restoreBackup(newer.ID), lost.Key, http.StatusOK)
	})
}

// The catalogs of the source have stored history 1, and the restored cluster starts in history 0.
func TestClusterRestoredAfterAnAcceptedLossUndeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const databasePath = "/tenants/default_tenant/databases/default_database"
		source := startRollbackCluster(t, nil, version.Binary)
		source.writeRecords("notes", 0, 1, "kept")
		source.acceptRollback(source.disks)
		time.Sleep(10 * time.Second)
		restored := source.restoreBackup(source.createBackup(time.Hour).ID)
		restored.writeRecords("other", 0, 1, "kept")
		restored.api.RequireSuccess(t, http.MethodDelete, databasePath+"/collections/other", nil, nil)
		var entries []struct{ ID string }
		restored.api.RequireSuccess(t, http.MethodGet, databasePath+"/deleted_collections", nil, &entries)
		restored.api.RequireSuccess(t, http.MethodPost, databasePath+"/deleted_collections/"+entries[0].ID+"/restore", object{}, nil)
	})
}

// storeWithoutKeyLists lets the requests for the lists of keys wait until their deadline, while isFailing is set.
type storeWithoutKeyLists struct {
	objectstore.Store
	isFailing *atomic.Bool
}

func (s storeWithoutKeyLists) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	if s.isFailing.Load() && strings.HasPrefix(key, "api-keys/") {
		<-ctx.Done()
		return nil, "", ctx.Err()
	}
	return s.Store.GetObjectWithETag(ctx, key)
}

func (s storeWithoutKeyLists) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if s.isFailing.Load() && strings.HasPrefix(key, "api-keys/") {
		<-ctx.Done()
		return "", ctx.Err()
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

func TestRevocationReachesTheStoreThroughAnyReplica(t *testing.T) {
	for _, binary := range []version.Version{version.Floor, version.Binary} {
		synctest.Test(t, func(t *testing.T) {
			const keysPath = "/tenants/default_tenant/keys"
			isFailing := map[string]*atomic.Bool{"log-0": {}, "log-1": {}, "log-2": {}}
			source := startCluster(t, objectstore.NewMemory(), backup.Policy{}, func(config *node.LogConfig) {
				config.Store, config.Build = storeWithoutKeyLists{config.Store, isFailing[config.Name]}, version.Build{Release: "test", BinaryVersion: binary}
			})
			var revoked struct{ ID, Key string }
			source.api.RequireSuccess(t, http.MethodPost, keysPath, object{}, &revoked)
			created := source.createBackup(time.Hour)
			time.Sleep(5 * time.Second)
			status, err := membership.NewClient(source.backups.Log).GetStatus(t.Context())
			requireNoError(t, err)
			isFailing[status.Shards[statemachine.SystemShard].Leader].Store(true)
			source.api.RequireSuccess(t, http.MethodDelete, keysPath+"/"+revoked.ID, nil, nil)
			time.Sleep(5 * time.Second)
			api := source.restoreBackup(created.ID).api
			api.Key = revoked.Key
			if status, _ := api.SendRequest(t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != http.StatusUnauthorized {
				t.Errorf("version=%d: status=%d, expected 401", binary, status)
			}
		})
	}
}
