package backup_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/platform/version"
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

func TestClusterThatCanReturnToAnEarlierReleaseStoresNoListOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Base)
		c.createBackup(time.Hour)
		time.Sleep(2 * time.Second)
		if keys := c.listKeys("api-keys/"); len(keys) > 0 {
			t.Errorf("keys=%v, expected none", keys)
		}
	})
}
